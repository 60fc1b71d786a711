#!/bin/bash
# An agent model has 10,000 or 20,000 cells, and each keeps a reference to the one saved field, of 800 bytes. The script counts Python's calls in place of time.
# Right (promise 6): the pause does not grow with what is not saved. With CONTROL=1 the cells keep no reference.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import itertools, os, sys, kedge, numpy as np
class Cell:
    def __init__(self, field):
        self.field = None if os.environ.get("CONTROL") == "1" else field
field, calls = np.zeros(100), itertools.count()
cells = [[Cell(field) for _ in range(100)] for _ in range(int(sys.argv[1]))]
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("field", field)
    sys.setprofile(lambda *_: next(calls))
    k.save(1, {"field": field})
    sys.setprofile(None)
    print(next(calls))
E
cluster up --nodes 2 --racks 2
few=$(on /usr/bin/python3 model.py 100) && many=$(on /usr/bin/python3 model.py 200) || no_setup "the program failed"
((2 * many < 3 * few)) && right "a checkpoint made $few and $many calls"
wrong "a checkpoint made $few calls with 10,000 cells, and $many with 20,000"

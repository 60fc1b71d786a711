#!/bin/bash
# A Python model keeps its cells in a record array, and saves only the view cells[["temp", "salt"]]. The field between those, the wind,
# is read from the input at each start. The job resumes with another wind, and loads into the same view.
# Wrong: the load also writes the bytes between the view's fields, so the wind silently goes back to that of the first run.
# Right (promise 3): the load changes only what the view has, or the view is refused. With CONTROL=1 each field is saved by itself.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >model.py <<'PY'
import os, sys, kedge, numpy
cells = numpy.zeros(8, [("temp", "f8"), ("wind", "f8"), ("salt", "f8")])
cells["wind"] = float(sys.argv[1])
state = {"temp": cells["temp"], "salt": cells["salt"]} if os.environ.get("CONTROL") else {"tracers": cells[["temp", "salt"]]}
with kedge.Client("ocean") as k:
    with k.load() as saved:
        for name in state if saved else ():
            saved.into(name, state[name])
    cells["temp"] += cells["wind"]
    k.save(saved.step + 1 if saved else 1, state, required=True)
    k.wait()
print("wind %g temp %g" % (cells["wind"][0], cells["temp"][0]))
PY
for wind in 1 5; do
  on python3 model.py $wind >log 2>&1 && continue
  grep -q 'kedge.*Error.*tracers' log && right "the view was refused"
  no_setup "a run: $(cat log)"
done
grep -q 'wind 5 temp 6' log && right "the wind was left alone"
wrong "the run ended with $(tail -n 1 log), and not wind 5 temp 6"

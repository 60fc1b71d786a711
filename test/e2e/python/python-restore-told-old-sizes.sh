#!/bin/bash
# A Python model has particles whose count grows. In a resumed launch it saves, and then goes back to that checkpoint with a load. One rank comes
# to the save late, as after slow output.
# Right (promises 3 and 4): the load waits, and gives the new sizes. With CONTROL=1 no rank is late.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, time, types, kedge, numpy as np
from mpi4py import MPI
comm, m = MPI.COMM_WORLD, types.SimpleNamespace(time=0.0, x=np.zeros(10))
with kedge.Client("model", comm) as k:
    with k.load() as saved:
        if saved:
            m.x, m.time = saved["x"], saved["time"]
    if not saved:
        k.save(1, vars(m), required=True)
        k.wait()
        sys.exit()
    m.x, m.time = np.arange(12.0), 2.0
    time.sleep(comm.rank * float(sys.argv[1]))
    k.save(2, vars(m), required=True)
    m.x[:], m.time = np.nan, 3.0  # the next step blows up
    with k.load() as saved:
        if saved:
            m.x, m.time = saved["x"], saved["time"]
    print("back at", saved.step, m.time, m.x.sum())
E
late=8; control && late=0
cluster up --nodes 2 --racks 2
ranks 2 /usr/bin/python3 model.py 0 >log 2>&1 || no_setup "$(cat log)"
ranks 2 /usr/bin/python3 model.py $late >log 2>&1 && grep -q 'back at 2 2.0 66' log && right "the ranks went back to step 2"
grep -q 'told the sizes' log || no_setup "$(cat log)"
wrong "$(grep -m1 'told the sizes' log)"

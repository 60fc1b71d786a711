#!/bin/bash
# A Python model has a number with a setter, and particles whose count grows. In a resumed launch it checkpoints, and then goes back to that checkpoint with restore(). One rank comes
# to the checkpoint late, as after slow output; a save that takes over 5 s does the same. The program never asks for a saved size, and every region has the saved size.
# But restore() asks kedge_saved_description for the setter, which gives up after 5 s, so the restore fails on all ranks: "call kedge_probe before kedge_saved_size".
# Right (P3a, P4a, C22): the restore waits, and succeeds. With CONTROL=1 no rank is late.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, time, types, kedge, numpy as np
from mpi4py import MPI
comm, m = MPI.COMM_WORLD, types.SimpleNamespace(time=0.0, x=np.zeros(10))
with kedge.Client("model", comm) as k:
    k.protect("x", lambda: m.x)
    k.protect("time", lambda: m.time, setter=lambda saved: setattr(m, "time", float(saved)))
    if not k.restore():
        k.checkpoint(1, required=True)
        k.wait()
        sys.exit()
    m.x, m.time = np.arange(12.0), 2.0
    time.sleep(comm.rank * float(sys.argv[1]))
    k.checkpoint(2, required=True)
    m.x[:], m.time = np.nan, 3.0  # the next step blows up
    saved = k.restore()
    print("back at", saved.step, m.time, m.x.sum())
E
late=8; control && late=0
cluster up --nodes 2 --racks 2
ranks 2 /usr/bin/python3 model.py 0 >log 2>&1 || no_setup "$(cat log)"
ranks 2 /usr/bin/python3 model.py $late >log 2>&1 && grep -q 'back at 2 2.0 66' log && right "the ranks went back to step 2"
grep -q 'told the sizes' log || no_setup "$(cat log)"
wrong "$(grep -m1 'told the sizes' log)"

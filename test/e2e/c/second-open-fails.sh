#!/bin/bash
# A program has four phases, and opens Kedge, restores, checkpoints and closes in each. Under kedge run all handles get the launch's KEDGE_RUN,
# so the second restore fails: the ID "was used by an earlier launch: give each launch its own, or leave KEDGE_RUN unset", which the user cannot do.
# Right: the job finishes in one launch. With CONTROL=1 all phases share one handle.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, kedge, numpy as np
from mpi4py import MPI
for end in [8] if len(sys.argv) > 1 else [2, 4, 6, 8]:
    with kedge.Client("model", MPI.COMM_WORLD if end in (2, 6) else None) as k:
        u = np.zeros(4)
        with k.load() as saved:
            if saved:
                saved.into("u", u)
        step = saved.step if saved else 0
        while step < end:
            step += 1
            k.save(step, {"u": u}, required=True)
            k.wait()
    MPI.COMM_WORLD.Barrier()
E
one=; control && one=yes
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --no-retry 1 -- mpirun -n 2 /usr/bin/python3 model.py $one >log 2>&1 </dev/null
status=$?
grep -a 'kedge run\|Error:' log
[ $status = 0 ] && right "the job finished"
grep -q 'earlier launch' log || no_setup "status $status"
wrong "status $status: the second handle could not restore"

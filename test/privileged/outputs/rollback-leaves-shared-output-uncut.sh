#!/bin/bash
# At each odd step, two ranks in turn name one output, add a row, and drop it. The job runs to step 3. The operator rolls back to step 1,
# and runs it to step 2. There is no fault.
# Wrong: the output keeps the abandoned rows of step 3. The job ends with 0.
# Right (promise 15): it has only those of step 1. With CONTROL=1 only rank 0 writes.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none
cat >../model.py <<'PY'
import os, sys, kedge
from mpi4py import MPI
world = MPI.COMM_WORLD
with kedge.Client("ocean", world) as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        for writer in 0, 0 if os.getenv("CONTROL") else 1:
            if step % 2 and world.rank == writer:
                with open(k.output_path("gauge.txt"), "a") as rows:
                    print(step, file=rows)
                k.drop("gauge.txt")
            world.Barrier()
        k.save(step, {}, required=True, pin=step == 1)
        k.wait()
PY
job() { run --launcher --ranks 2 -- mpirun -n 2 python3 ../model.py "$1"; }
job 3 && [ "$(xargs <gauge.txt)" = "1 1 3 3" ] || no_setup "the first run"
op rollback "$(id_of 1)" && job 2 || no_setup "the second run"
[ "$(xargs <gauge.txt)" = "1 1" ] && right "the output has the checkpoint's rows"
wrong "status 0, and the output has the steps $(xargs <gauge.txt)"

#!/bin/bash
# On a job's first run, two Python ranks read their initial state inside the `load` block. Rank 1's file is missing, so it raises.
# Wrong: with no checkpoint the block has no verdict, so it succeeds on rank 0, which goes on alone.
# Right: the block fails on both ranks. With CONTROL=1 the job has a checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge
from mpi4py import MPI

world, outcome = MPI.COMM_WORLD, "succeeded"
with kedge.Client("ocean", world) as k:
    if sys.argv[1] == "save":
        k.save(1, {"time": 1.0}, required=True)
        k.wait()
    else:
        try:
            with k.load() as saved:
                time = saved["time"] if saved else 0.0
                open(f"initial.{world.rank}").close()
        except (OSError, kedge.Error):
            outcome = "failed"
        if outcomes := world.gather(outcome):
            print("the block", " and ".join(outcomes))
END
cluster up --nodes 2 --racks 2
touch initial.0
! control || ranks 2 python3 model.py save >log 2>&1 || no_setup "$(cat log)"
ranks 2 python3 model.py load >log 2>&1 && grep -q '^the block' log || no_setup "$(cat log)"
grep -q 'failed and failed' log && right "it failed on both ranks"
wrong "on ranks 0 and 1 $(cat log)"

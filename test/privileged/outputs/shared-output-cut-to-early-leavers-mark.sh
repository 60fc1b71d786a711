#!/bin/bash
# Two ranks name one output. Rank 0 drops it at step 2. Rank 1 writes it, and drops it at step 4. The operator rolls back to step 1 for a
# look, and then returns to step 4. That last restore is on one rank, which makes certain what on two is a race.
# Wrong: the checkpoint has a mark from each rank, and the restore takes that of rank 0. The job ends with 0, and the output lacks steps 3 and 4.
# Right (promise 15): it has the steps 1 to 4. With CONTROL=1 both ranks drop it at step 4.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, time, kedge
rank = int(os.environ["KEDGE_RANK"])
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved["step"] if saved else 0
        if done < 2:
            path = k.output_path("events.txt")
    for step in range(done + 1, int(sys.argv[1]) + 1):
        if rank == 1:
            with open(path, "a") as rows:
                print(step, file=rows)
            os.mknod(f"../written.{step}")
        while not os.path.exists(f"../written.{step}"):  # a barrier
            time.sleep(0.01)
        if step == (4 if rank == 1 or os.getenv("CONTROL") else 2):
            k.drop("events.txt")
        k.save(step, {"step": kedge.Same(step)}, required=True, pin=step in (1, 4))
        k.wait()
PY
job() { run --ranks "$1" --max-failures 1 -- python3 ../model.py "$2"; }
job 2 4 && cmp events.txt <(seq 4) && fourth=$(id_of 4) || no_setup "the first run"
op rollback "$(id_of 1)" && job 2 1 && op rollback "$fourth" || no_setup "the look at step 1"
job 1 4; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s events.txt <(seq 4) && right "the output has the steps 1 to 4"
wrong "status $status, and the output has the steps $(xargs <events.txt)"

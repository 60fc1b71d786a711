#!/bin/bash
# Each of two ranks has an output. The job goes on with one rank, on a slow file system. That rank is killed once during its restore.
# Wrong: it leaves the directory with which it was testing the name RUN.keeper. No later run can remove that run, so every restore fails with "Is a directory".
# Right (promises.md: a kill may cost time only): the next run goes on. With CONTROL=1 the rank is not killed.
# Needs: strace
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
print(os.getpid(), file=open("../pid", "w"), flush=True)
with kedge.Client("ocean") as k:
    path = k.output_path("rows." + os.environ["KEDGE_RANK"])
    with k.load() as saved:
        done = saved["step"] if saved else 0
    with open(path, "a") as rows:
        for step in range(done + 1, int(sys.argv[1]) + 1):
            print(step, file=rows)
            k.save(step, {"step": kedge.Same(step)}, required=True)
PY
run --ranks 2 -- python3 ../model.py 2 || no_setup "the first run"
run --ranks 1 --max-failures 1 -- strace -f -o /dev/null -e trace=rmdir -e inject=rmdir:delay_enter=2s:when=1..4 python3 ../model.py 3 & second=$!
is_probing() { compgen -G '.rows.1.kedge/*.keeper/' || compgen -G '.rows.1.kedge/*.left/'; }
await is_probing
control || kill -9 "$(<../pid)"
wait $second
run --ranks 1 -- python3 ../model.py 4 2>../log; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s rows.0 <(seq 4) && cmp -s rows.1 <(seq 2) && right "the job goes on"
wrong "status $status, and each launch says: $(grep -m1 'Error:' ../log)"

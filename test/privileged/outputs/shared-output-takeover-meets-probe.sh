#!/bin/bash
# At each step two ranks name one output, add a row, and drop it. The file system is slow, and at step 2 rank 1 names it while rank 0 is dropping it.
# Wrong: rank 0 moves the directory with which rank 1 is testing a name into RUN.ranks. The drop fails, and so does every later launch.
# Right: the job goes on, at the latest when it is run again. With CONTROL=1 the file system is not slow.
# Needs: strace
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, time, kedge
rank = int(os.environ["KEDGE_RANK"])
def wait(until):
    while not until():
        time.sleep(0.02)
def mark(name, who):
    return f"../{name}.{os.environ['KEDGE_RUN']}.{who}"
def barrier(name):
    open(mark(name, rank), "w").close()
    wait(lambda: os.path.exists(mark(name, 1 - rank)))
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, 4):
        barrier(f"begun{step}")
        if rank and step == 2:
            wait(lambda: os.path.islink("gauge.txt") or os.path.exists(mark("dropped2", 0)))
        elif rank:
            wait(lambda: os.path.exists(mark(f"written{step}", 0)))
        with open(k.output_path("gauge.txt"), "a") as rows:
            print(step, file=rows)
        step == 2 or barrier(f"written{step}")
        k.drop("gauge.txt")
        barrier(f"dropped{step}")
        k.save(step, {}, required=True)
        k.wait()
PY
cat >../slowly <<'SH'
[ "$KEDGE_RANK" = 0 ] && delay=rename:delay_enter=3s || delay=rmdir:delay_enter=6s
exec strace -f -o /dev/null -P "$PWD/.gauge.txt.kedge-aside" -e inject=$delay:when=1..2 "$@"
SH
slowly=(sh ../slowly); control && slowly=()
run --ranks 2 --max-failures 1 -- "${slowly[@]}" python3 ../model.py 2>../first
run --ranks 2 --max-failures 1 -- python3 ../model.py 2>../log; status=$?
grep 'Error:' ../first
[ $status = 0 ] && [ "$(xargs <gauge.txt)" = "1 1 2 2 3 3" ] && right "the job goes on"
wrong "status $status, the output has $(xargs <gauge.txt), and the last run says: $(grep -m1 'Error:' ../log)"

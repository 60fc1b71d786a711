#!/bin/bash
# A Python model has its file of --output open while it sets itself up, which starts a pool of workers. From then on it reopens the file for each row, as the manual allows.
# Wrong: the idle workers have inherited a descriptor that the rank has closed since. Kedge calls them other writers, and ends the job with no relaunch.
# Right: as in 0.5.0, the job ends with 0 and has each row. CONTROL=1 starts the pool before the file is opened.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import multiprocessing, os, kedge
start = multiprocessing.get_context("fork").Pool
pool = os.getenv("CONTROL") and start(2)
with open("stats.txt", "w") as rows:
    pool = pool or start(2)
    print("step", file=rows)
with pool, kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in 1, 2, 3:
        with open("stats.txt", "a") as rows:
            print(pool.apply(abs, [step]), file=rows)
        k.save(step, {}, required=True)
        k.wait()
PY
run --ranks 1 --output stats.txt -- python3 ../model.py >../log 2>&1
status=$?
cat ../log
[ "$status $(xargs <stats.txt)" = "0 step 1 2 3" ] && right "the job has each row"
grep -q 'another process writes' ../log || no_setup "the job gave $status"
wrong "the job gave $status: $(grep -m1 'another process writes' ../log)"

#!/bin/bash
# A model always writes month.txt. At a month's end it drops that, moves it to the archive, and saves. It then names it again for the next
# month. The rank is killed once, early in the third month.
# Wrong: the checkpoint lists month.txt as finished though it had been moved. The restore takes the new month's link for that file, and
# puts the archived rows in front of the next month's. Status 0.
# Right (promise 15): as in 0.5.0, the job resumes, and the archive has each step once. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step if saved else 0
    while step < 12:
        with open(k.output_path("month.txt"), "a") as rows:
            for step in range(step + 1, step + 4):
                print(step, file=rows, flush=True)
                if step == 7 and os.environ["KEDGE_LAUNCH"] == "1" and not os.getenv("CONTROL"):
                    os.kill(os.getpid(), 9)
        k.drop("month.txt")
        os.rename("month.txt", f"archive/{step // 3}.txt")
        k.save(step, {}, required=True)
        k.wait()
PY
mkdir archive
run --ranks 1 --max-failures 3 -- python3 ../model.py >../log 2>&1
status=$?
cat ../log
[ -e archive/2.txt ] || no_setup "the first two months"
[ $status = 0 ] || wrong "the job gave $status: $(grep -m1 'kedge.*Error' ../log)"
cat archive/*.txt | cmp -s - <(seq 12) && right "the archive has each step once"
wrong "the job ended with 0, and the archive has the steps $(cat archive/*.txt | xargs)"

#!/bin/bash
# A model writes melt.txt in each summer, which is the first two steps of four. At the summer's end it drops that, and moves it to the
# archive, as the manual allows. It saves every step. The rank is killed once, before the first save of the second summer.
# Wrong: the checkpoint lists melt.txt as finished though it had been moved. The restore takes the new summer's link for that file, and
# demands the archived rows. Each launch fails, and the job gives up.
# Right (promise 15): as in 0.5.0, the job resumes, and the archive has each summer step once. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    found = k.probe()
    step = found.step if found else 0
    if step % 4 == 1:
        k.output_path("melt.txt")
    with k.load():
        pass
    for step in range(step + 1, 9):
        if step % 4 in (1, 2):
            with open(k.output_path("melt.txt"), "a") as rows:
                print(step, file=rows)
        if step == 5 and os.environ["KEDGE_LAUNCH"] == "1" and not os.getenv("CONTROL"):
            os.kill(os.getpid(), 9)
        if step % 4 == 2:
            k.drop("melt.txt")
            os.rename("melt.txt", f"archive/{step // 4}.txt")
        k.save(step, {}, required=True)
        k.wait()
PY
mkdir archive
run --ranks 1 --max-failures 3 -- python3 ../model.py >../log 2>&1
status=$?
cat ../log
[ -e archive/0.txt ] || no_setup "the first summer"
[ $status = 0 ] || wrong "the job gave $status: $(grep -m1 'kedge.*Error' ../log)"
[ "$(cat archive/*.txt | xargs)" = "1 2 5 6" ] && right "the archive has each summer step once"
wrong "the job ended with 0, and the archive has the steps $(cat archive/*.txt | xargs)"

#!/bin/bash
# A model archives melt.txt after each summer. Its allocation ends in the second summer, before a save. The job script tidies up between allocations,
# as the manual of 0.5.0 allows: it deletes NAME.cut-N and NAME.kedge-cuts.
# Wrong: only that list says that the finished file had been moved. The resumed run takes the lost work for that file, so a row comes twice. Status 0.
# Right (promise 15): as in 0.5.0, the job resumes, and the archive has each summer step once. CONTROL=1 keeps the list.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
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
        if step == int(sys.argv[1]):
            os.kill(os.getpid(), 9)
        if step % 4 == 2:
            k.drop("melt.txt")
            os.rename("melt.txt", f"archive/{step // 4}.txt")
        k.save(step, {}, required=True)
        k.wait()
PY
mkdir archive
run --ranks 1 --max-failures 1 -- python3 ../model.py 5
[ -e archive/0.txt ] || no_setup "the first summer"
control || rm -f melt.txt.cut-* melt.txt.kedge-cuts
run --ranks 1 --max-failures 2 -- python3 ../model.py 0 >../log 2>&1
status=$?
cat ../log
[ $status = 0 ] || wrong "the job gave $status: $(grep -m1 'kedge.*Error' ../log)"
[ "$(cat archive/*.txt | xargs)" = "1 2 5 6" ] && right "the archive has each summer step once"
wrong "the job ended with 0, and the archive has the steps $(cat archive/*.txt | xargs)"

#!/bin/bash
# The --output is a link to a file in another directory, as on scratch. The program keeps it open, and its lines are still in the buffer. Kedge does not
# see the writer through the link, takes the file for untouched, and saves each set with a length of 0. After a crash, the steps up to the set are gone for good.
# Right (promise 14: Kedge "has to know that no steps were left in the program's buffer"): the sets are not saved, and each step is there once.
# CONTROL=1 makes the output a plain file.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job scratch; cd job
[ -n "$CONTROL" ] || { touch ../scratch/out.txt; ln -s ../scratch/out.txt out.txt; }
cat > ../model.py <<'M'
import os, time
step, out = int(os.environ["KEDGE_RESTORED_STEP"]), open("out.txt", "a")
while step < 22:
    step += 1; time.sleep(0.15); print(step, file=out)
    if step == 19 and os.environ["KEDGE_LAUNCH"] == "1": os._exit(1)
    if step % 5 == 0:
        with open(f"restart.{step}", "w") as f: f.write("%09d" % step)
M
timeout -k 10 100 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}' --start-from none --check 9 --output 'out.txt={step}' -- python3 ../model.py >../log 2>&1; rc=$?
cut -c1-200 ../log
[ $rc = 124 ] && exit 2
[ $rc = 70 ] && grep -q 'not saved' ../log && ! grep -q 'resumed from' ../log && { echo "RIGHT: no set was saved with lines in the buffer"; exit 0; }
[ $rc = 0 -o $rc = 70 ] && [ "$(xargs < out.txt)" = "$(seq 22 | xargs)" ] && { echo "RIGHT: each step once"; exit 0; }
echo "WRONG: exit $rc, and the output has only the steps $(xargs < out.txt)"; exit 1

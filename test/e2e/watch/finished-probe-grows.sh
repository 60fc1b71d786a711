#!/bin/bash
# A watched Python model appends to probe.1.txt at every tenth step, and logs to probe.2.txt from step 11, so the first passes for a finished month.
# Step 15 is saved. In one job the model is killed before its next batch, and in another after it.
# Wrong: either job ends with 0, and lacks the rows 11 to 15.
# Right (promise 14): the first job ends with 70 and names the file, however often it is run. The second has each step once.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, sys
rows, began = [], int(os.environ["KEDGE_RESTORED_STEP"])
for step in range(began + 1, 31):
    rows.append(f"{step} mean\n")
    if step % 10 == 0:
        with open("probe.1.txt", "a") as f: f.writelines(rows)
        rows.clear()
    if step > 10:
        with open("probe.2.txt", "a") as f: print(step, "peak", file=f)
    if step in (15, 30):
        with open(f"restart.{step}", "w") as f: print(100 + step, file=f)
        open(f"done.{step}", "w").close()
    if (began, step) == (0, 17): subprocess.run(["sh", "../await", "15"])
    if (began, step) == (0, int(sys.argv[1])): os.kill(os.getpid(), 9)
M
job() { run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'probe.*.txt={step} ' --output-series 'probe.*.txt' -- python3 ../model.py "$1" 2>&1; }
for try in 1 2; do
  job 17 >"$T/log"; status=$?; cat "$T/log"
  [ $status = 70 ] && grep -q "took probe.1.txt for a finished file" "$T/log" || wrong "run $try of the first job has the status $status"
done
mkdir ../second; cd ../second; rm -r "$S" "$T/disk"; new_store
job 22; status=$?
rows=$(cut -d' ' -f1 probe.1.txt | xargs)
[ "$status $rows" = "0 $(seq 30 | xargs)" ] && right "the first job stops, and the second has each step once"
wrong "the second job has the status $status, and the steps $rows"

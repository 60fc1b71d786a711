#!/bin/bash
# A watched program writes each set in the background: a large data file, and then a short meta file. The model goes on, and appends
# one more step to its output while the data file is being written. Kedge saves the set with the output's LATER length.
# After a crash the job exits with 0, and the output has a step twice.
# Right (promise 14: "cut back only to a length that it kept while the set was written"; docs/run.md: saved only if "the output does
# not grow while the set is written"): each step once, or the set is not saved.
# CONTROL=1 has the model wait for the set.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
cat > model.py <<'M'
import os, threading, time
def write(step):
    with open(f"restart.{step}.data", "w") as f:
        f.write("a" * 5000); f.flush(); time.sleep(0.45); f.write("b" * 5000)
    with open(f"restart.{step}.meta", "w") as f: f.write("%06d\n" % step)
step, writer = int(os.environ["KEDGE_RESTORED_STEP"]), None
while step < 24:
    time.sleep(0.3)
    step += 1
    with open("out.txt", "a") as f: print(step, file=f)
    if step == 19 and os.environ["KEDGE_LAUNCH"] == "1": os._exit(1)
    if step % 4 == 0:
        time.sleep(0.02)
        writer = threading.Thread(target=write, args=(step,)); writer.start()
        if os.environ.get("CONTROL"): writer.join()
if writer: writer.join()
M
timeout -k 10 240 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}.data' --watch 'restart.{step}.meta' --start-from none --check 10007 --output 'out.txt={step}' -- python3 model.py >log 2>&1; rc=$?
cat log
[ $rc = 124 ] && exit 2
[ $rc = 70 ] && [ -z "$CONTROL" ] && grep -q "not saved" log && [ -z "$(sort out.txt | uniq -d)" ] && { echo "RIGHT: the sets were refused, with status $rc"; exit 0; }
[ $rc = 0 ] && [ "$(xargs < out.txt)" = "$(seq 24 | xargs)" ] && { echo "RIGHT: each step once"; exit 0; }
echo "WRONG: exit $rc, and out.txt has the steps $(xargs < out.txt)"; exit 1

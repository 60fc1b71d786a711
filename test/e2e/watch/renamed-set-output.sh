#!/bin/bash
# A watched program writes each set in the background under a temporary name, and renames it to restart.STEP when it is whole. The model meanwhile
# appends three more steps to its output. Kedge takes the moment of the rename for the whole writing of the set, and saves the later length.
# After a crash the job exits with 0, and has three steps twice. (For a pattern with no label, Kedge does follow the temporary file.)
# Right (promise 14: "cut back only to a length that it kept while the set was written"): each step once, or the set is not saved.
# CONTROL=1 has the model wait for the set.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
cat > model.py <<'M'
import os, threading, time
def write(step):
    with open("restart.tmp", "w") as f:
        f.write("a" * 5000); f.flush(); time.sleep(0.7); f.write("%06d" % step)
    os.rename("restart.tmp", f"restart.{step}")
step, writer = int(os.environ["KEDGE_RESTORED_STEP"]), None
while step < 30:
    time.sleep(0.2)
    step += 1
    with open("out.txt", "a") as f: print(step, file=f)
    if step == 26 and os.environ["KEDGE_LAUNCH"] == "1": os._exit(1)
    if step % 6 == 0:
        time.sleep(0.02)
        writer = threading.Thread(target=write, args=(step,)); writer.start()
        if os.environ.get("CONTROL"): writer.join()
if writer: writer.join()
M
timeout -k 10 240 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}' --start-from none --check 5006 --output 'out.txt={step}' -- python3 model.py >log 2>&1; rc=$?
cat log
[ $rc = 124 ] && exit 2
[ $rc = 70 ] && [ -z "$CONTROL" ] && grep -q "not saved" log && [ -z "$(sort out.txt | uniq -d)" ] && { echo "RIGHT: the sets were refused, with status $rc"; exit 0; }
[ $rc = 0 ] && [ "$(xargs < out.txt)" = "$(seq 30 | xargs)" ] && { echo "RIGHT: each step once"; exit 0; }
echo "WRONG: exit $rc, and out.txt has the steps $(xargs < out.txt)"; exit 1

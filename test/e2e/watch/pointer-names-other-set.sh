#!/bin/bash
# Sets are named by a decimal time, 0.5, 1, ... 4.5, 5, and a pointer file names the newest. Kedge finds the label "5" in the text "4.5", and so saves
# the set 5 with the pointer of the set 4.5 (or of 5.5, if that has been written). After a crash it puts back the set 5, cuts the output to time 5, and
# makes the pointer name another set. The program resumes from there, and exits with 0 with a record twice; on new nodes it could not start at all.
# Right: the pointer that is put back names the set that is put back. CONTROL=1 crashes one set earlier.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" refusals
refused 'KEDGE_RESTORED_SET' --watch 'restart.{time}' --watch rpointer
new_store
export KEDGE_SOCKET=$T/own.sock
cat > model.py <<'M'
import os, time
if given := os.environ["KEDGE_RESTORED_SET"]: print("restart." + given, file=open("rpointer", "w"), flush=True)
name = open("rpointer").read().strip() if os.path.exists("rpointer") else ""
if name: print("was given the set", os.environ["KEDGE_RESTORED_SET"], "and a pointer to", name, flush=True)
t = float(open(name).read()) if name else 0
while t < 7:
    t += 0.5; time.sleep(0.3)
    with open("out.txt", "a") as f: print("%g" % t, file=f)
    time.sleep(0.1)
    with open("restart.%g" % t, "w") as f:
        time.sleep(0.6)  # a set takes a while
        if os.environ["KEDGE_LAUNCH"] == "1" and t == (5 if os.environ.get("CONTROL") else 5.5): time.sleep(1); os._exit(1)
        f.write("%8.1f" % t)
    with open("rpointer", "w") as f: print("restart.%g" % t, file=f)
M
timeout -k 10 100 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{time}' --start-from none --check 8 --output 'out.txt={time}' -- python3 model.py >log 2>&1; rc=$?
cat log
said=$(grep -m1 '^was given' log) || exit 2
set -- $said
[ "restart.$5" = "${10}" ] && [ $rc = 0 ] && { echo "RIGHT: the program $said"; exit 0; }
echo "WRONG: exit $rc; the program $said, and out.txt has $(xargs < out.txt)"; exit 1

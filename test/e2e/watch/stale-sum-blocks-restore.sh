#!/bin/bash
# At step 4 a program fills in five bytes of an index, 100 KB into its output, and otherwise only appends. Kedge saves sets 4 to 6 without a word, but with a running sum of the old bytes.
# After a crash it refuses the file, although that begins with exactly the bytes that it had at set 6. So none of the kept checkpoints can be resumed with its output.
# Right: the job resumes with a whole output, as in 0.3.0, or is told that it rewrites the file while it still runs. CONTROL=1 only appends.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.py <<'M'
import os, subprocess, time
start = int(os.environ["KEDGE_RESTORED_STEP"])
for step in range(start + 1, 9):
    with open("history", "ab") as f: f.write(b"%d\n" % step + bytes([step]) * ((3 << 20) - 3) + b"\n")
    if step == 4 and not os.environ.get("CONTROL"):
        with open("history", "r+b") as f: f.seek(100000); f.write(b"index")
    time.sleep(0.05)
    with open(f"restart.{step}", "w") as f: f.write("state")
    if step > 2: subprocess.run(["sh", "../await", str(step - 2)])
    time.sleep(0.2)
    if step == 8 and not start: open("../crashed", "w"); os._exit(1)
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'history={step}' -- python3 ../model.py >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 0 ] && [ "$(stat -c %s history)" = $((24 << 20)) ] && right "the job resumed"
[ $rc = 70 ] || no_setup "status $rc"
[ ! -e ../crashed ] && [ -z "$CONTROL" ] && right "the job was told while it ran"
wrong "the saved sets cannot be resumed from"

#!/bin/bash
# A program writes "30 previous 20" to its pointer after the set 30. It reads the set that it resumes from through a writable mapping, and sets a flag in it.
# Wrong: Kedge sees no read, takes the launch for one that went back, and gives later ones a pointer to a set that is not there.
# Right: it finishes with each step once. With CONTROL=1 it sets no flag.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'r.{step}' --watch latest
cat >../model.py <<'M'
import mmap, os, time
last = 0
if given := os.environ["KEDGE_RESTORED_SET"]: print(given, file=open("latest", "w"), flush=True)
if os.path.exists("latest"):
    with open("r." + open("latest").read().split()[0], "r+b") as f, mmap.mmap(f.fileno(), 0) as state:
        last = int(state[:4])
        if not os.environ.get("CONTROL"): state[4:5] = b"+"
for step in range(last + 10, 70, 10):
    with open("out.txt", "a") as f: print(step, file=f)
    time.sleep(0.2)
    with open(f"r.{step}", "w") as f: f.write(f"{step:4}-")
    with open("latest", "w") as f: print(step, "previous", step - 10, file=f)
    time.sleep(0.8)
    if step == 40 and os.environ["KEDGE_LAUNCH"] == "1": os.system(": >r.50; sh ../await 30"); os._exit(1)
M
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- python3 ../model.py >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "10 20 30 40 50 60" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"

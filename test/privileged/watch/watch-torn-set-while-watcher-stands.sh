#!/bin/bash
# A program makes each set, a directory, at its full size, and fills its second half only once it has begun the next. A rank dies just then.
# The watcher stands still from before set 3's directory is made until that death.
# Wrong: it misses that the sets overlapped. Set 3 is saved torn, and the job ends with 0 and a wrong sum.
# Right (promise 14): the sum of an unbroken run. With CONTROL=1 the watcher does not stand still.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, time
step, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
total, last = int(open(f"r.{step}/state").read()[8:]), None
def fill():
    if last: os.pwrite(last, b"%08d" % total, 8); os.close(last)
for step in range(step + 1, 7):
    if first and step == 3:
        open("../at-3", "w").close()
        while not os.path.exists("../go-on"): time.sleep(0.01)
    os.makedirs(f"r.{step}", exist_ok=True); time.sleep(0.2)
    new = os.open(f"r.{step}/state", os.O_WRONLY | os.O_CREAT)
    os.write(new, b"0" * 16)
    if first and step == 4: os.kill(os.getpid(), 9)
    fill()
    total, last = total + step, new
fill()
print(total, file=open("result", "w"))
M
mkdir r.0; printf %016d 100 >r.0/state
run --watch 'r.{step}/state' --start-from 0 -- sh -c 'python3 ../model.py || { touch ../dead; timeout 8 sh ../await 3; false; }' >../log 2>&1 & job=$!
descendants() { local child; for child in $(pgrep -P "$1"); do echo "$child"; descendants "$child"; done; }
await test -e ../at-3
for pid in $(descendants $job); do [[ $(tr '\0' '\n' <"/proc/$pid/cmdline" | sed -n 2p) != watch* ]] || watcher=$pid; done
control || kill -STOP "$watcher" || no_setup "no watcher: $(ps -ef)"
touch ../go-on
await test -e ../dead
kill -CONT "$watcher"
wait $job; status=$?; cat ../log
[ "$status $(cat result)" = "0 121" ] && right "the torn set was not saved"
wrong "status $status with the sum $(cat result), not 121"

#!/bin/bash
# A program makes each set's file at its full size, and fills its second half only once it has begun the next. A rank dies just then.
# The sets' directories are made through another client of the file system, as by rank 0 on another node, so this node hears nothing of them.
# Wrong: the watcher misses that the sets overlapped. Set 3 is saved torn, and the job ends with 0 and a wrong sum.
# Right (promise 14): the sum of an unbroken run. With CONTROL=1 the program makes the directories through its own client.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
build faultyfs.c faultyfs
mkdir ../server sets; ../faultyfs "$T/server" "$PWD/sets" &
first_at_exit "umount --lazy $PWD/sets"
await mountpoint -q sets
cat >../model.py <<'M'
import os, time
step, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
total, last = int(open(f"sets/r.{step}/state").read()[8:]), None
def fill():
    if last: os.pwrite(last, b"%08d" % total, 8); os.close(last)
for step in range(step + 1, 7):
    os.makedirs(f"{'sets' if os.getenv('CONTROL') else '../server'}/r.{step}", exist_ok=True); time.sleep(0.2)
    new = os.open(f"sets/r.{step}/state", os.O_WRONLY | os.O_CREAT)
    os.write(new, b"0" * 16)
    if first and step == 4: os.kill(os.getpid(), 9)
    fill()
    total, last = total + step, new
fill()
print(total, file=open("result", "w"))
M
mkdir sets/r.0; printf %016d 100 >sets/r.0/state
run --watch 'sets/r.{step}/state' --start-from 0 -- sh -c 'python3 ../model.py || { timeout 8 sh ../await 3; false; }' >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ "$status $(cat result)" = "0 121" ] && right "the torn set was not saved"
wrong "status $status with the sum $(cat result), not 121"

#!/bin/bash
# A program makes each set at its full size, and fills its second half only once it has begun the next. A rank dies just then, and its script lingers.
# Wrong: the death closes the set 3, which has a whole set's size and a later label. It is saved torn, and the job ends with 0 and a wrong sum.
# Right (promise 14): the sum of an unbroken run, whether the sets are files or directories. With CONTROL=1 the rank dies before it begins the set 4.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, sys
step, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
name = lambda step: sys.argv[1].format(step=step)
total, last = int(open(name(step)).read()[8:]), None
def fill():
    if last: os.pwrite(last, b"%08d" % total, 8); os.close(last)
for step in range(step + 1, 7):
    if first and step == 4:
        subprocess.run(["sh", "../await", "1"], check=True)
        if os.environ.get("CONTROL"): os.kill(os.getpid(), 9)
    os.makedirs(os.path.dirname(name(step)), exist_ok=True)
    new = os.open(name(step), os.O_WRONLY | os.O_CREAT)
    os.write(new, b"0" * 16)
    if first and step == 4: os.kill(os.getpid(), 9)
    fill()
    total, last = total + step, new
fill()
print(total, file=open("result", "w"))
M
for pattern in './r.{step}' 'r.{step}/state'; do
  input=${pattern/'{step}'/0}; mkdir -p "$(dirname "$input")"; printf %016d 100 >"$input"
  run --watch "$pattern" --start-from 0 -- sh -c 'python3 ../model.py "$0" || { [ -n "$CONTROL" ] || { sh ../await 2; timeout 5 sh ../await 3; }; false; }' "$pattern" >../log 2>&1; status=$?
  cat ../log
  [ "$status $(cat result)" = "0 121" ] || wrong "$pattern: exit $status with the sum $(cat result), not 121"
  grep -q 'resumed from' ../log || wrong "$pattern: nothing was saved before the death"
  rm -rf r.* result "$S" "$T/disk"; new_store
done
right "the torn set was not saved"

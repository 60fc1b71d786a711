#!/bin/bash
# A watched job fails in the middle of its fourth set. The user resets the store, and runs the job again.
# Wrong: the torn set, which Kedge had never saved, is now the job's input. The job ends with 0 and a wrong result.
# Right (promise 14): the result of an unbroken run, or a refusal with nothing saved. CONTROL=1 leaves out the reset.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import array, os, sys
step, field = int(os.environ["KEDGE_RESTORED_STEP"]), array.array("q", [0] * 2048)
if step: open(f"r.{step}", "rb").readinto(field)
for step in range(step + 1, 7):
    field = array.array("q", (cell + 1 for cell in field))
    with open(f"r.{step}", "wb", 0) as f:
        f.truncate(16384), f.write(field[:1024])
        if step == 4 and sys.argv[1:]: os.system("sh ../await 2"), os._exit(9)
        f.write(field[1024:])
print("result", sum(field))
M
run --no-retry 9 --watch 'r.{step}' --start-from none --check 16384 -- python3 ../model.py fail
[[ $(steps durable) == *2 ]] || no_setup "the first run"
control || op reset --yes || no_setup "the reset"
run --watch 'r.{step}' --start-from none --check 16384 -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && grep -qx 'result 12288' ../log && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status, with the $(grep ^result ../log), not 12288"

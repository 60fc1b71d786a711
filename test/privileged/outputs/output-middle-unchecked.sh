#!/bin/bash
# A model appends 4 MiB to an output before each of two checkpoints, and ends. One byte of the second record then changes on the disk.
# Wrong: the restore succeeds, and the finished output has the changed byte.
# Right (promise 15): the output has the checkpoint's bytes, or the restore fails. CONTROL=1 leaves the change out.
# The user has deleted the spare copy of the output for room, as if the job would not be resumed.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >model.py <<'PY'
import random, sys, kedge
with kedge.Client("ocean") as k:
    path = k.output_path("history.bin")
    with k.load() as saved:
        step = saved.step if saved else 0
    with open(path, "ab") as history, open("unbroken.bin", "ab") as unbroken:
        while step < int(sys.argv[1]):
            step += 1
            record = random.Random(step).randbytes(4 << 20)
            history.write(record), unbroken.write(record)
            k.save(step, {}, required=True)
            k.wait()
PY
on python3 model.py 2 >first.log 2>&1 || no_setup "the first run: $(cat first.log)"
rm -f history.bin.kedge-spare
control || flip history.bin $((7 << 20))
if ! on python3 model.py 3 >second.log 2>&1; then
  ! control && grep -q 'kedge.*Error.*history.bin' second.log && right "the restore noticed the change"
  no_setup "the second run: $(cat second.log)"
fi
cmp history.bin unbroken.bin >said && right "the output is that of an unbroken run"
wrong "the job ended with 0, and $(cat said)"

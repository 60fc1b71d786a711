#!/bin/bash
# A model appends its ice area to a binary --output, as one double for each step. A new case first writes a header and saves step 0.
# There is no ice until step 8. The rank is killed once, at step 3.
# Wrong: Kedge takes the relaunch's first zeros for the gap that direct access leaves. Each launch is refused, and the job gives up.
# Right (promise 15): as in 0.5.0, the job resumes, and the output has each step once. With CONTROL=1 there is ice from the start.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, struct, kedge
def row(step): return struct.pack("d", step if step >= 8 or os.getenv("CONTROL") else 0)
with open("../expected", "wb") as expected:
    expected.write(b"ICE AREA" + b"".join(map(row, range(1, 11))))
with open("ice.bin", "wb") as ice, kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step if saved else -1
    for step in range(step + 1, 11):
        ice.write(row(step) if step else b"ICE AREA")
        if step == 3 and os.environ["KEDGE_LAUNCH"] == "1":
            os.kill(os.getpid(), 9)
        if step % 5 == 0:
            k.save(step, {}, required=True)
            k.wait()
PY
run --ranks 1 --max-failures 3 --output ice.bin -- python3 ../model.py >../log 2>&1
status=$?
cat ../log
[ -n "$(steps durable)" ] || no_setup "nothing was saved"
[ $status = 0 ] || wrong "the job gave $status: $(grep -m1 'kedge.*Error' ../log)"
cmp ice.bin ../expected || wrong "the output differs"
right "the output has each step once"

#!/bin/bash
# A model appends binary records to a file of --output, and first writes its grid's size if that file is empty. The job runs to step 2, and is extended to step 4.
# Wrong: the second launch's file begins empty, so the size comes again among the records. The job ends with 0.
# Right (promise 15): the file of an unbroken run, or a refusal. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import struct, sys, kedge
with open("rows", "ab") as rows, kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        if not rows.tell():
            rows.write(struct.pack("i", 360))
        rows.write(struct.pack("i", step))
        k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output rows)
control || run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(od -An -td4 rows | xargs)" = "360 1 2 3 4" ] && right "the file has one header"
wrong "status 0, and the file has the numbers $(od -An -td4 rows | xargs)"

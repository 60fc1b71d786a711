#!/bin/bash
# A model opens rain.txt for each row, with "w" for its first and "a" afterwards. The file is named to `kedge run --output`.
# It is dry, so each row is 0.0. The job saves at step 4, and is extended to step 8. There is no fault.
# Wrong: the new rows are taken for the saved ones with which the restore had filled the file, and are dropped. The job ends with 0.
# Right (promise 15, outputs.md: each step once): eight rows. CONTROL=1 has rain at step 4.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        with open("rain.txt", "w" if step == done + 1 else "a") as rows:
            print(2.5 if str(step) in sys.argv[2:] else 0.0, file=rows)
        if step % 4 == 0:
            k.save(step, {}, required=True)
PY
run_flags+=(--output rain.txt) wet=()
control && wet+=(4)
run --ranks 1 -- python3 ../model.py 4 "${wet[@]}" || no_setup "the first run"
run --ranks 1 -- python3 ../model.py 8 "${wet[@]}"; status=$?
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(wc -l <rain.txt)" = 8 ] && right "each step has its row"
wrong "status 0, and eight steps have left the rows $(xargs <rain.txt), beside $(echo ./*)"

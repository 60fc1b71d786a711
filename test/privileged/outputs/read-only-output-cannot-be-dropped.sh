#!/bin/bash
# A model of two ranks writes a file for each month. At a month's end it makes the file read-only, closes it, and drops it. There is no fault.
# Wrong: the drop fails with "cannot stamp the output: Permission denied", and the job gives up.
# Right: as in 0.5.0, or on one rank, the job finishes. CONTROL=1 leaves the file writable.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for month in range(done + 1, 3):
        if os.environ["KEDGE_RANK"] == "0":
            with open(k.output_path(f"month{month}.txt"), "a") as rows:
                print(month, file=rows)
                os.fchmod(rows.fileno(), 0o644 if os.getenv("CONTROL") else 0o444)
            k.drop(f"month{month}.txt")
        k.save(month, {}, required=True)
PY
run --ranks 2 --max-failures 2 -- python3 ../model.py; status=$?
[ $status = 0 ] && [ "$(cat month?.txt | xargs)" = "1 2" ] && right "the job finishes"
wrong "the job gave $status: $(grep -m1 'Error:' "$T/log")"

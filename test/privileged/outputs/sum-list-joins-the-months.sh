#!/bin/bash
# A model writes a binary history for each month, of 2 MiB a step, and drops it at the month's end. Its script joins them with `cat hist_*`. There is no fault and no restore.
# Wrong: each month has a visible hist_N.kedge-cuts, though nothing was cut, so the joined file has text between its records. Status 0.
# Right: as in 0.5.0, the joined file has only the records. CONTROL=1 has small records.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in range(1, 7):
        if step <= 3:
            with open(k.output_path(f"hist_{step}"), "ab") as rows:
                rows.write(b"\1" * int(sys.argv[1]))
        k.save(step, {}, required=True)
        k.wait()
        if step <= 3:
            k.drop(f"hist_{step}")
PY
bytes=$((2 << 20)); control && bytes=4096
run --ranks 1 -- python3 ../model.py $bytes || no_setup "the job"
[ "$(cat hist_* | wc -c)" = $((3 * bytes)) ] && right "the joined file has only the records"
wrong "the joined file has $(($(cat hist_* | wc -c) - 3 * bytes)) bytes too many, from: $(echo hist_*)"

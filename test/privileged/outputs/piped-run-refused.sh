#!/bin/bash
# A job script puts a time before each line that kedge run prints. The model writes its file of --output itself, and prints nothing. There is no fault.
# Wrong: kedge run refuses to start, since rows "could be lost" in the filter, which no row passes through.
# Right: as in 0.5.0, the job ends with 0 and has each row. CONTROL=1 pipes to cat.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge
with open("stats.txt", "w") as rows, kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in 1, 2, 3:
        print(step, file=rows)
        k.save(step, {}, required=True)
PY
stamp() { control && exec cat; while read -r line; do echo "$(date +%T) $line"; done; }
run --ranks 1 --output stats.txt -- python3 ../model.py 2>&1 | stamp >../log
status=${PIPESTATUS[0]}
cat ../log
[ "$status $(xargs <stats.txt)" = "0 1 2 3" ] && right "the job has each row"
wrong "the job gave $status: $(grep -m1 'passes through' ../log)"

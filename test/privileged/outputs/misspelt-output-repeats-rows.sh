#!/bin/bash
# --output names a file that the model never writes. The model crashes once.
# Wrong: no call is refused, and the real file has a row twice, with status 0.
# Right (promise 15; outputs.md, only the rank may write the file): each row once, or a refusal, as in 0.7.0. With CONTROL=1 the name is right.
# Needs root, for fanotify.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge, os, signal, sys
with kedge.Client("job") as k:
    with k.load() as saved: first = int(saved["step"]) + 1 if saved else 1
    for step in range(first, 7):
        if sys.argv[1:]:
            with open(sys.argv[1], "a") as rows: print(step, file=rows)
        else: print("mean", step, flush=True)
        if step == 5 and os.environ["KEDGE_LAUNCH"] == "1": os._exit(3)
        if step % 2 == 0: k.save(step, {"step": step}, required=True); k.wait()
PY
run --ranks 1 --output "$(control && echo means || echo mean)" -- python3 ../model.py means >../log 2>&1; status=$?
cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] || { grep -q 'is not writing' ../log && right "the job is refused"; no_setup "status $status"; }
[ "$(xargs <means)" = "1 2 3 4 5 6" ] || wrong "status 0, and the file has: $(xargs <means)"
right "each row is there once"

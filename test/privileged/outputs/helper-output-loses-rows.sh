#!/bin/bash
# A model pipes its rows to a formatter, which makes the --output at its first row: popen("grep mean | awk '{print $2 >>\"means\"}'").
# The model and its children are killed once, after step 4 is saved.
# Wrong: the file is missing while the rows wait in grep, so every checkpoint is accepted. Rows 1 to 4 are lost, with status 0.
# Right (promise 15; "Rows that wait in srun, a pipe or another buffer would be lost"): each row once, or a refusal, as in 0.7.0. With CONTROL=1 the rank writes the file.
# Needs root, for fanotify.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge, os, subprocess
with kedge.Client("job") as k:
    with k.load() as saved: first = int(saved["step"]) + 1 if saved else 1
    helper = subprocess.Popen("""grep mean | awk '{print $2 >>"means"}'""", shell=True, stdin=subprocess.PIPE, text=True, start_new_session=True)
    for step in range(first, 7):
        if os.environ.get("CONTROL"):
            with open("means", "a") as rows: print(step, file=rows)
        else: print("mean", step, file=helper.stdin, flush=True)
        if step == 5 and os.environ["KEDGE_LAUNCH"] == "1": os.killpg(helper.pid, 9), os.kill(os.getpid(), 9)
        if step % 2 == 0: k.save(step, {"step": step}, required=True); k.wait()
    helper.communicate()
PY
run --ranks 1 --output means -- python3 ../model.py >../log 2>&1; status=$?
cat ../log
[ $status = 0 ] || { grep -q 'is not writing' ../log && right "the job is refused"; no_setup "status $status"; }
[ "$(xargs <means)" = "1 2 3 4 5 6" ] || wrong "status 0, and the file has: $(xargs <means)"
right "each row is there once"

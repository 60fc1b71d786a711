#!/bin/bash
# An output's name in the job's directory is the user's link to a file in a directory of mode 700. The job is killed once, and resumes.
# Wrong: the rows that are cut go to a file beside the link, with the output's mode 644, so every user can read them.
# Right (promise 10): nobody can read them who could not before. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    path = k.output_path("energy.txt")
    with k.load() as saved:
        done = saved.step if saved else 0
    with open(path, "a") as rows:
        for step in range(done + 1, 5):
            print("private row", step, file=rows, flush=True)
            if step == 3 and os.environ["KEDGE_LAUNCH"] == "1" and not os.getenv("CONTROL"):
                os.kill(os.getpid(), 9)
            k.save(step, {}, required=True)
            k.wait()
PY
mine "mkdir -m 700 results; ln -s results/energy.txt energy.txt"
run --ranks 1 -- python3 ../model.py && [ "$(wc -l <results/energy.txt)" = 4 ] || no_setup "the job: $(cat "$T/log")"
ls -lA . results
open=$(exposed "private row")
[ -z "$open" ] && right "no other user can read a row"
wrong "another user can read $open"

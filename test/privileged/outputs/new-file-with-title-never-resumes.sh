#!/bin/bash
# After its load, a model makes its trajectory of --output with "x", as Fortran's status='new' does. Each frame begins with the same line, and has over 1 MiB.
# The job runs to step 2, and is extended to step 4.
# Wrong: no launch ever saves, and the job names no way on, or one that does not work.
# Right (outputs.md): after the command that it names, the job finishes with each frame once. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/advice.sh.inc"
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("frames", "x") as frames:
        for step in range(done + 1, int(sys.argv[1]) + 1):
            frames.write(f"ITEM: TIMESTEP\n{step}\n" + "0.25 0.50 0.75\n" * 80000)
            k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output frames --max-failures 5)
control || run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4 2>../log; status=$?
cat ../log
if [ $status = 70 ]; then
  follow_advice ../log || wrong "the job names no way on"
  run -- python3 ../model.py 4 2>../log; status=$?
fi
[ $status = 0 ] || wrong "the job gave $status, after $(grep -c ' launch [0-9]*: ' ../log) launches"
[ "$(grep -x '[0-9]' frames | xargs)" = "1 2 3 4" ] || wrong "the frames are $(grep -x '[0-9]' frames | xargs)"
right "the job has finished"

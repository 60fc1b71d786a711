#!/bin/bash
# A spin-up has finished legs 1 and 2, at step 20. A branch of it counts its legs anew, as workflow.md allows. Its leg 1 crashes at step 25 of 30.
# The tool then asks for legs 2 and 3, as after a task that was skipped or set to succeeded by hand.
# Wrong: the spin-up's records count again. Leg 2 gives 0 with "NOTHING WAS RUN", and leg 3 runs from step 25 and gives 0.
# Right (workflow.md, "A later leg: it exits with 2"): both are refused. With CONTROL=1 the spin-up has no legs.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
for leg in 1 2; do run --ranks 1 $(control || echo --leg $leg) -- ./rank p${leg}0 >log 2>&1 || no_setup "$(cat log)"; done
op archive "$T/branch" || no_setup "no branch"
run_flags=(--store "$T/branch" --agent "--dir $T/branch.disk" --ranks 1 --max-failures 1)
run --leg 1 -- sh -ec './rank 25; false' >log 2>&1
[ $? = 70 ] && grep -q 'restored step 20' log || no_setup "$(cat log)"
passed=
for leg in 2 3; do ! run --leg $leg -- ./rank $((leg + 2))0 >log 2>&1 || passed+="$(tail -n 1 log | cut -d' ' -f4-); "; done
[ -z "$passed" ] || wrong "the branch's leg 1 is half done, but: $passed"
right "the later legs are refused"

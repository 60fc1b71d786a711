#!/bin/bash
# A spin-up has finished legs 1, 2 and 3, at steps 10, 20 and 30. A branch counts its legs anew, and sets its step counter back with KEDGE_REPLACE.
# Its leg 1 saves step 25 of 50, and crashes. The tool then asks for legs 2 and 3, as after a task that was skipped or set to succeeded by hand.
# Wrong: the spin-up's legs 1 and 2 count again. Leg 2 gives 0 with "NOTHING WAS RUN", and leg 3 runs from step 25 and gives 0.
# Right (workflow.md, "Once it has launched that first leg, the original's legs no longer count there"): both are refused. With CONTROL=1 the branch saves step 35.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
for leg in 1 2 3; do run --ranks 1 --leg $leg -- ./rank ${leg}0 >log 2>&1 || no_setup "$(cat log)"; done
op archive "$T/branch" && id=$(id_of 30) || no_setup "no branch"
run_flags=(--store "$T/branch" --agent "--dir $T/branch.disk" --ranks 1 --max-failures 1)
step=$(control && echo 35 || echo 25)
KEDGE_REPLACE=$id run --leg 1 -- sh -ec "mkdir once; ./rank $step; false" >log 2>&1
[ $? = 70 ] && grep -q "step $step) is durable" log || no_setup "$(cat log)"
passed=
for leg in 2 3; do ! run --leg $leg -- ./rank $((leg * 50)) >log 2>&1 || passed+="$(tail -n 1 log | cut -d' ' -f4-); "; done
[ -z "$passed" ] || wrong "the branch's leg 1 is half done, but: $passed"
right "the later legs are refused"

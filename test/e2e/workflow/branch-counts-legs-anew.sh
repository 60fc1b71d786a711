#!/bin/bash
# A spin-up is leg 1 of its own store. Two branches are made from it: one goes on with leg 2, and the other counts its legs from 1 again.
# Wrong: the second branch's leg 1 runs nothing, since the spin-up's record has come along, or the first branch's leg 3 may run.
# Right (workflow.md): each runs the leg that is due. With CONTROL=1 only the first branch is tried.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run --leg 1 -- ./rank 10 >log 2>&1 && op archive on && op archive anew || no_setup "$(cat log)"
# leg STORE LEG STEP
leg() { run_flags=(--store "$1" --agent "--dir $T/$1.disk"); run --leg "$2" -- ./rank "$3" >log 2>&1 && grep -q "finished leg $2\. .*step $3" log; }
! leg on 3 30 && grep -q 'its next starts at 2' log && leg on 2 20 || wrong "$(cat log)"
control || { leg anew 1 20 && leg anew 2 30; } || wrong "$(cat log)"
right "both branches have run their legs"

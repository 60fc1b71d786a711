#!/bin/bash
# Leg 2 was taken for finished at step 15. The user gives --last-step 20, so it goes on, as workflow.md says, and crashes at step 18. The tool then asks for leg 3.
# Wrong: the old record still counts, so leg 3 computes steps 19 and 20 with its own input, and gives 0.
# Right (workflow.md, "A later leg: it exits with 2"): leg 3 is refused. With CONTROL=1 leg 2's first try crashes at step 15.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
leg() { run --ranks 1 --max-failures 1 --leg "$@" >log 2>&1; }
leg 1 -- ./rank 10 || no_setup "$(cat log)"
leg 2 -- sh -ec './rank 15; [ -z "$CONTROL" ]' || control || no_setup "$(cat log)"
leg 2 --last-step 20 -- sh -ec './rank 18; false'
[ $? = 70 ] && grep -q 'saved step 18' log || no_setup "$(cat log)"
leg 3 --last-step 30 -- ./rank 30 && wrong "leg 2 is half done, but leg 3 has $(grep -o -m 1 'restored step [0-9]*' log), and gives 0"
right "$(tail -n 1 log)"

#!/bin/bash
# OLD is release 0.7. Under it, the model of leg 1 saves the leg's last step and closes, and the time limit stops the script that follows. Kedge is upgraded.
# The store cannot tell that from a spin-up with no --leg, as in first-leg-after-spin-up.sh, so a retry with nothing to do gives 70.
# Wrong: the refusal names no command that gets past it. Right (workflow.md): the one that it names finishes the leg.
# With CONTROL=1 today's release does it all, and the retry finishes.
. "$(dirname "$0")/../../lib/lib.sh" run
control || { rm -r "$S"; K=$OLD/bin/kedge; new_store; }
P=${K%/bin/kedge} build_rank job/rank
"$K" run "${run_flags[@]}" --ranks 1 --leg 1 --stop-wait 1s -- sh -ec './rank 10; touch plotting; sleep 100' >log 2>&1 & job=$!
await test -e plotting
kill -USR1 $job; wait $job
[ $? = 75 ] || no_setup "$(cat log)"
K=$P/bin/kedge; build_rank job/rank
leg() { run --ranks 1 --leg 1 "$@" -- sh -ec ./rank >log 2>&1; }
if leg; then control && right "the leg has finished"; wrong "the leg is credited with work that may be a spin-up's"; fi
grep -q 'run it again with --last-step 10' log || wrong "$(tail -n 1 log)"
leg --last-step 10 && grep -q 'finished leg 1\.' log || wrong "--last-step does not help: $(tail -n 1 log)"
right "the way on has finished the leg"

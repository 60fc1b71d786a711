#!/bin/bash
# A watched model, in a plain script with no set -e, leaves the last set of its leg, which is saved. The time limit then stops the script while it packs its outputs.
# The retry has no step to compute, and exits with 0. The store cannot tell that from watched-leg-does-nothing.sh, so it gives 70.
# Wrong: the refusal names no command that gets past it. Right (workflow.md): the one that it names finishes the leg.
# With CONTROL=1 the stop comes one set earlier, and the retry finishes.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model <<'M'
for ((step = KEDGE_RESTORED_STEP + 5; step <= $1; step += 5)); do printf '%9d\n' $step >"restart.$step"; touch "done.$step"; sh "$T/await" $step; done
[ -e packing ] || { touch packing; sleep 100; }
M
run_flags+=(--ranks 1 --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 10 --stop-wait 1s --leg 1)
"$K" run "${run_flags[@]}" -- bash model "$(control && echo 5 || echo 10)" >"$T/log" 2>&1 & job=$!
await test -e packing
kill -USR1 $job; wait $job
[ $? = 75 ] || no_setup "$(cat "$T/log")"
leg() { run "$@" >"$T/log" 2>&1; }
if leg -- bash model 10; then control && right "the leg has finished"; wrong "a script that may hide a failure has finished the leg"; fi
grep -q 'run it again with --last-step 10, or with a script that stops at any failure' "$T/log" || wrong "$(tail -n 1 "$T/log")"
leg --last-step 10 -- bash model 10 && grep -q 'finished leg 1\.' "$T/log" || wrong "--last-step does not help: $(tail -n 1 "$T/log")"
right "the way on has finished the leg"

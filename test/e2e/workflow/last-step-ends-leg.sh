#!/bin/bash
# With --last-step, a model takes a last checkpoint and exits with 0 at a signal that only it gets. Other tries stop short of that step, or pass it.
# Wrong: one of those finishes the leg. Right (workflow.md): only the try that ends at that very step does. With CONTROL=1 there is no signal.
. "$(dirname "$0")/../../lib/lib.sh" run
build counter.c job/model
build_rank job/rank
# leg STATUS SAYS ARGUMENT...
leg() { run --ranks 1 "${@:3}" >log 2>&1; [ $? = "$1" ] && grep -q "$2" log || wrong "at line ${BASH_LINENO[0]}: $(cat log)"; }
if ! control; then
  ON_TERM=1 EVERY=5 "$K" run "${run_flags[@]}" --ranks 1 --leg 1 --last-step 3000 -- sh -c 'echo $$ >rank.pid; exec ./model 3000' >log 2>&1 & running=$!
  await eval '[ -n "$(steps durable)" ]'
  kill -TERM "$(cat rank.pid)"
  wait $running
  [ $? = 75 ] && grep -q 'leg 1 ends at step 3000' log || wrong "$(cat log)"
  leg 2 'has finished no leg' --leg 2 -- true
  op reset --yes || no_setup "no reset"
fi
leg 75 'ends at step 10' --leg 1 --last-step 10 -- ./rank 5
leg 70 'ends at step 10' --leg 1 --last-step 10 -- ./rank
leg 0 'finished leg 1\.' --leg 1 --last-step 10 -- ./rank 10
leg 0 'NOTHING WAS RUN' --leg 1 --last-step 10 -- false
leg 2 'past its --last-step' --leg 1 --last-step 5 -- false
# A leg that was taken for finished too early goes on once it names its end.
leg 0 'finished leg 2\.' --leg 2 -- ./rank 15
leg 0 'finished leg 2\. .*step 20' --leg 2 --last-step 20 -- ./rank 20
leg 70 'ends at step 30' --leg 3 --last-step 30 -- ./rank 35
right "each leg has ended at its last step"

#!/bin/bash
# A spin-up finishes without --leg, and is also copied to a branch. On each store, the first leg's script hides that its model did not start.
# Wrong: that leg exits with 0 and counts as finished, so the second computes its steps with the wrong input.
# Right (workflow.md): a leg that has saved no step of its own ends with 70. With CONTROL=1 the spin-up is a leg too.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
stores=("$S" "$T/branch") spin_up=()
control && stores=("$S") spin_up=(--leg 0 --first-leg 0)
run "${spin_up[@]}" -- ./rank 10 >log 2>&1 && op archive "$T/branch" || no_setup "$(cat log)"
for store in "${stores[@]}"; do
  run_flags=(--store "$store" --agent "--dir $store.disk")
  run --leg 1 -- sh -c './missing; true' >log 2>&1
  [ $? = 70 ] || wrong "leg 1 ran no model: $(cat log)"
  run --leg 1 -- ./rank 20 >log 2>&1 && grep -q 'finished leg 1\. .*step 20' log || wrong "leg 1 cannot be run again: $(cat log)"
done
right "the first leg is not credited with the spin-up's work"

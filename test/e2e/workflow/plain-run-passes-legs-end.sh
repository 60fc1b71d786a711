#!/bin/bash
# Leg 2 ends at step 20. Before its first try, or after one that crashed at step 13, somebody runs the job on to step 25 with no --leg.
# Wrong: the leg's model has nothing to do, and the leg finishes at step 25.
# Right (workflow.md): it ends with 70. With CONTROL=1 the plain run stops at step 15, and the leg finishes at its end.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
for when in before between; do
  S=$T/$when; new_store; run_flags=(--store "$S" --agent "--dir $T/disk" --ranks 1)
  run --leg 1 -- ./rank 10 >log 2>&1 || no_setup "$(cat log)"
  [ $when = before ] || run --leg 2 --max-failures 1 -- sh -c 'mkdir once && ./rank 13; false' >log 2>&1
  run -- ./rank "$(control && echo 15 || echo 25)" >log 2>&1 || no_setup "$(cat log)"
  run --leg 2 -- ./rank upto20 >log 2>&1
  [ $? = "$(control && echo 0 || echo 70)" ] || wrong "$when its tries: $(cat log)"
done
right "the leg is not credited with another run's work"

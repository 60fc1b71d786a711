#!/bin/bash
# Leg 2's first try fails after its last step. The retry only restores that, and while its script goes on, the job is rolled back to the leg's middle.
# Wrong: the leg counts as finished at that middle step, so leg 3 computes the rest with its own input, and exits with 0.
# Right (workflow.md): the rollback takes leg 2 back. With CONTROL=1 the rollback comes just after the exit.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--agent "--keep-durable 20")
run --leg 1 -- ./rank 10 >log 2>&1 || no_setup "$(cat log)"
run --leg 2 --max-failures 1 -- sh -c 'mkdir once && ./rank 15 durable 20 durable; false' >log 2>&1
run --leg 2 -- sh -c './rank && touch computed && until [ -e rolled ]; do sleep 0.1; done' >second 2>&1 &
second=$!
await test -e computed
control && { touch rolled; wait $second; }
op rollback "$(id_of 15)" && touch rolled || no_setup "no rollback"
wait $second
run --leg 3 -- ./rank 30 >log 2>&1
[ $? = 2 ] || wrong "leg 3 was run: $(cat second log)"
right "leg 3 waits for the rest of leg 2"

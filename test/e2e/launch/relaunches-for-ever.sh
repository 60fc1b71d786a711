#!/bin/bash
# The store has a pin of step 10, and steps 30 and 40. The operator rolls back to the pin, one of whose files has rotted.
# The restore fails, rightly, at every launch. `kedge run --max-failures 3` relaunches the job for ever, twice a second,
# because it counts the two checkpoints that the rollback left behind as new progress each time.
# Right (run.md: it gives up after --max-failures crashes with no new checkpoint): it gives up, with status 70.
# CONTROL=1 leaves the file whole, and has the job crash instead.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job p10 durable 20 durable 30 durable 40 durable >log && op clean >>log || no_setup "$(cat log)"
[ -n "$CONTROL" ] || printf rotrotrot | dd of="$(ls "$S"/checkpoints/$(id_of 10)-*/00/*.bundle)" bs=1 seek=100000 conv=notrunc status=none
op rollback --step 10 || no_setup "the rollback fails"
timeout -k 5 110 "$K" run --dir k --ranks 2 --max-failures 3 -- sh -c "$T/rank; exit 1" >log 2>&1; rc=$?
tail -3 log | cut -c1-200; op list
launches=$(grep -c ' launch [0-9]*:' log)
[ $rc = 70 ] && [ $launches -ge 1 ] && [ $launches -le 6 ] && right "it ended with $rc after $launches launches"
wrong "with --max-failures 3, it made $launches launches and ended with $rc (124 or 137: it was stopped after 110 s)"

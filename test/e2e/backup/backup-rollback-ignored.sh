#!/bin/bash
# A store is backed up at step 200. Two more allocations go on to step 600, with a bad input. The operator stops the agents,
# puts the backup in the store's place, and gives `kedge rollback --step 200`, which says "The next run restores ... (step 200)".
# The next run, on the same nodes, restores step 600. With VERB=reset, `kedge reset` says "Its next run starts from the
# beginning", and the next run also restores step 600.
# Right (promises 4 and 9, and "Going back"): the command works, and the run gets what it said.
# CONTROL=1 starts on other nodes.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable 200 durable >log || no_setup "$(cat log)"
pair_down
[ -z "$FAST_CLOCK" ] || clock_was_fast
cp -a "$S" backup
for steps in "300 durable 400 durable" "500 durable 600 durable"; do
    pair_up && TAG=1 pair_job $steps >log || no_setup "$(cat log)"
    pair_down
done
rm -rf "$S"; mv backup "$S"
if [ "$VERB" = reset ]; then want="restored step 0"; op reset --yes; else want="restored step 200"; op rollback --step 200; fi || wrong "the command fails"
[ -z "$CONTROL" ] || rm -rf k/node?/store-*
pair_up || wrong "the agents do not start"
pair_job | tee log; op list
got=$(grep -m1 -o "restored step [0-9]*" log)
[[ $got == "$want" ]] && right "$got"
wrong "the job ${got:-could not restore}, where the command promised \"$want\""

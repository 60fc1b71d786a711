#!/bin/bash
# Between two allocations a purge takes the files under the store's checkpoints/. The nodes still have good copies.
# The next agents find the manifests missing, take the records from the nodes' disks instead, and call both checkpoints
# durable. Nothing is written back. Status is OK ("if every node does: step 20 is safe"), and `drain --wait` and
# `kedge run` exit with 0. The next allocation, on other nodes, has nothing to restore, and the pin is gone.
# Right (promises 2 and 13): the store gets the files again from the nodes, and both commands succeed. CONTROL=1 purges nothing.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job p10 durable 20 durable >log || no_setup "$(cat log)"
pair_down
[ -n "$CONTROL" ] || find "$S/checkpoints" -type f -delete
pair_up || wrong "the agents do not start"
pair_job; ran=$?
op drain --wait; drained=$?
sleep 5; op status | head -5; op list
pair_down; rm -rf k/node?/store-*   # the next allocation has other nodes
[ $ran$drained = 00 ] || wrong "run exited with $ran and drain --wait with $drained, though the nodes have good copies"
op verify --store-only >verified 2>&1; whole=$?
pair_up && pair_job | tee log
[ $whole = 0 ] && [[ " $(steps durable) " == *" 10 "* ]] && grep -q "restored step 20 " log && right "the store holds the pin and step 20"
wrong "run exited with $ran and drain --wait with $drained, but the store holds $(find "$S/checkpoints" -name '*.bundle' | wc -l) bundles, and the job cannot resume"

#!/bin/bash
# One bundle of the newest durable checkpoint is purged from the store. An allocation on other nodes finds that, and lists
# the checkpoint as lost. The next allocation is on the first nodes, which still have a good copy. The checkpoint is "found",
# and called durable again, but the store's file is never written, though Kedge has just failed to read it.
# Right (promises 2 and 13): the store gets the file again from the node, and `kedge run` and `drain --wait` succeed. CONTROL=1 purges nothing.
. "$(dirname "$0")/../../lib/lib.sh" pair
export KB=65536   # so that the store says "missing" before a node has read its copy, as at any real size
pair_up && pair_job 10 durable 20 durable >log || no_setup "$(cat log)"
id=$(id_of 20)
pair_down; mkdir 0 1; mv k/node0/store-* 0; mv k/node1/store-* 1
[ -n "$CONTROL" ] || rm "$S"/checkpoints/$id-*/00/*.bundle || no_setup "no such file"
pair_up && pair_job >log; op list; pair_down
rm -rf k/node?/store-*; mv 0/* k/node0; mv 1/* k/node1
pair_up || no_setup "no agents"
pair_job; ran=$?; sleep 5
op drain --wait; drained=$?
op status | head -3; pair_down
[ $ran$drained = 00 ] || wrong "run exited with $ran and drain --wait with $drained, though a node has a good copy"
op verify --store-only && [[ " $(steps durable) " == *" 20 "* ]] && right "the store is whole"
wrong "run exited with $ran and drain --wait with $drained, but the store lacks a file of step 20"

#!/bin/bash
# The ranks of node2 hang at every launch. The model's exchange has a time-out of its own, shorter than --hang-after, so a healthy rank aborts first.
# Wrong: Kedge evicts that rank's node, clears it, and gives up with 70 and "go back with `kedge rollback`". node2 keeps its ranks, beside two spares.
# Right (bad-nodes.md, "Its ranks hang"): node2 is evicted, and the job finishes. With CONTROL=1 the model has no time-out.
. "$(dirname "$0")/../../lib/lib.sh" followed
build impatient.c
cluster up --nodes 4 --spares 2
control || export PATIENCE=3000
begin --spares 2 --ranks 4 --hang-after "$(control && echo 12s || echo 10m)" -- ./model
expect 'saved step 20'
touch hang.node2
is_settled() { said 'takes the place of node2|gave up' || ! kill -0 "$job" 2>/dev/null; }
within 100 is_settled
touch finish; wait "$job"; status=$?
story
[ $status = 0 ] && [[ $(last_nodes) != *node2* ]] || wrong "status $status after $(launches) launches, the last on $(last_nodes); $(grep -o 'evicting.*' log)"
right "the job has finished without node2"

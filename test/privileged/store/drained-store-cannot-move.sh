#!/bin/bash
# The store's rule keeps a checkpoint every 1000 steps. The store is slow, so the drain passes over step 30, which the rule does not name, and takes step 40.
# `kedge drain --wait` gives 0, and the allocation ends. The user renames the run's directory, and the job starts on the same nodes.
# Wrong: every agent refuses to start, and says that it has checkpoints that had yet to reach the store. The store is owed none.
# Right (the changelog: "or drain before a move"): the job resumes from step 40.
# With CONTROL=1 the rule has no spacing.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir trial; S=$T/trial/store
rule=2,1000steps:20; ! control || rule=2
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --keep-durable $rule; done; }
start first --drain-rate 200kB/s
up 2
play first "n0 n1" 10 20 30 40 && op drain --wait || no_setup "$(cat first)"
op list
[[ $(steps saved) == 30 && $(steps durable) == *40 ]] || no_setup "the drain has not passed step 30 over"
kill "${pid[@]}"; wait
mv trial run42; S=$T/run42/store
start second
has_refused() { [ -z "$(jobs -rp)" ]; }
has_settled() { has_refused || are_up 2; }
op_limit=3
await has_settled
! has_refused || wrong "the store was drained, and the agents refuse: $(tail -n 1 n0.log)"
play second "n0 n1" && [ "$(restored second)" = 40 ] || wrong "$(cat second)"
right "the job resumes from step 40"

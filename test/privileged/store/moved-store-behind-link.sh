#!/bin/bash
# An allocation is killed ahead of a slow store, with step 30 saved on its nodes. The user moves the store to a larger
# file system, leaves a symbolic link at the old path so that no script has to change, and starts the job on the same nodes with the same --store.
# Wrong: the agents take the store for a copy of itself, and overlook their checkpoints. The job resumes from step 10.
# Right (promises 1 and 4): it resumes from step 30, or the agents refuse and say how to go on, as they do after a move with no link.
# CONTROL=1 leaves the move out.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1; do agent n$n r$n first --nodes 2 --drain-rate 100kB/s; done
up 2
play first "n0 n1" 10 durable 20 30 || no_setup "$(cat first)"
stop n0 n1
[ "$(steps durable --store-only)" = 10 ] || no_setup "the store has steps $(steps durable --store-only)"

control || { mkdir larger; mv "$S" larger/store; ln -s "$T/larger/store" "$S"; }
for n in 0 1; do agent n$n r$n second --nodes 2; done
has_refused() { [ -z "$(jobs -rp)" ]; }
has_settled() { has_refused || are_up 2; }
await has_settled
! has_refused || right "the agents refuse: $(tail -n 1 n0.log)"
play second "n0 n1" +1 durable || no_setup "$(cat second)"
cat second; op status; op list
[ "$(restored second)" = 30 ] || wrong "both nodes have the saved step 30, but the job resumed from step $(restored second)"
right "$(head -n 1 second)"

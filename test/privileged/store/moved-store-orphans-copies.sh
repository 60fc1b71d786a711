#!/bin/bash
# An allocation is killed ahead of a slow store, with step 30 saved on its nodes. The user renames the run's directory, which holds the store,
# and starts the job on the same nodes. Nothing is left at the old path, so this is no copy.
# Wrong: the agents overlook their copies, which name this store's identity. The job resumes from step 10 with no word, and its status is OK.
# Right (promises 1 and 4): it resumes from step 30, or the agents refuse and say how to go on, as they do for a bucket at a new address.
# CONTROL=1 leaves the renaming out.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir trial; S=$T/trial/store
for n in 0 1; do agent n$n r$n first --nodes 2 --drain-rate 100kB/s; done
up 2
play first "n0 n1" 10 durable 20 30 || no_setup "$(cat first)"
stop n0 n1

control || { mv trial run42; S=$T/run42/store; }
for n in 0 1; do agent n$n r$n second --nodes 2; done
has_refused() { [ -z "$(jobs -rp)" ]; }
has_settled() { has_refused || are_up 2; }
await has_settled
! has_refused || right "the agents refuse: $(tail -n 1 n0.log)"
play second "n0 n1" +1 durable
cat second; op status; op list; op events
step=$(restored second)
[ "${step:-30}" = 30 ] || wrong "both nodes have the saved step 30, but the job resumed from step $step"
right "$(head -n 1 second)"

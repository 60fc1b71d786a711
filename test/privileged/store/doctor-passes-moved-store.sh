#!/bin/bash
# An allocation is killed ahead of a slow store, and the user moves the store. Before the job is queued again, the user runs `kedge doctor` with the agent's settings.
# Wrong: doctor gives 0, and the agent then refuses to start.
# Right (the changelog): "`kedge doctor --store` fails for a store that agents would refuse". CONTROL=1 leaves the move out.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1; do agent n$n r$n first --nodes 2 --drain-rate 10kB/s; done
up 2
play first "n0 n1" 10 || no_setup "$(cat first)"
stop n0 n1

control || { mv "$S" moved; S=$T/moved; }
op doctor --name n0 --domain r0 --dir "$T/n0" --sample 1MiB >said; status=$?
for n in 0 1; do agent n$n r$n second --nodes 2; done
has_refused() { [ -z "$(jobs -rp)" ]; }
has_settled() { has_refused || are_up 2; }
await has_settled
has_refused && [ $status = 0 ] && wrong "doctor gives 0, and the agent says: $(tail -n 1 n0.log)"
right "doctor gives $status"

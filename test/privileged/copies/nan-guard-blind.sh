#!/bin/bash
# An array's mask of NaNs moves between 200 and 210 cells, and the operator has dismissed the false alarms. At step 41 the array gains 40 more NaNs,
# four times the mask's whole swing, and they stay.
# Wrong: there is no warning and no pin. The mask's calm point moves on too, so every checkpoint from before the gain is deleted.
# Right: the checkpoint before the gain is kept.
# With CONTROL=1 the mask is fixed.
. "$(dirname "$0")/../../lib/lib.sh" agents
build masks.c
agent n0 r0 A; agent n1 r1 A; up 2
swing=10; ! control || swing=0
# mask FROM TO EXTRA
mask() { local step; for ((step = $1; step <= $2; step++)); do echo "$step:$((200 + step % 2 * swing + $3))"; done; }
as_rank 0 1 first ./model $(mask 1 30 0) || no_setup "the first run"
for id in $(ask list "*[c['id'] for c in j if c['pinned']]"); do op unpin "$id" || no_setup "no unpin"; done
as_rank 0 1 second ./model $(mask 31 40 0) $(mask 41 50 40) || no_setup "the second run"
op list
holds list "any(c['step'] == 40 for c in j)" || wrong "the NaNs came at step 41, and the store has only steps $(steps durable)"
right "step 40 is kept"

#!/bin/bash
# One array gains a harmless NaN at every other checkpoint, as drifters that leave the domain do. At step 41 another array, which had none, turns wholly to NaNs.
# Wrong: that counts as part of the old warning, since the count never lies still for three checkpoints. There is no new pin, and step 40 is deleted.
# Right (operate.md: "pins the checkpoint before"): step 40 is kept. CONTROL=1 leaves the harmless NaNs out.
. "$(dirname "$0")/../../lib/lib.sh" agents
build masks.c
agent n0 r0 A; agent n1 r1 A; up 2
words=()
for step in {1..50}; do
  gone=$((step / 2)); ! control || gone=0
  words+=("$step:$gone,$((step > 40 ? 1000 : 0))")
done
as_rank 0 1 first ./model "${words[@]}" || no_setup "the run"
op list
holds list "any(c['step'] == 40 for c in j)" || wrong "array b blew up at step 41, and the store has only steps $(steps durable)"
right "step 40 is kept"

#!/bin/bash
# An array gains one harmless NaN at step 2, so step 1 is pinned, and nobody looks. The count lies still for 38 checkpoints. At step 41 the whole
# array turns to NaNs.
# Wrong: that counts as part of the old warning. There is no new warning or pin, and the last good checkpoint is deleted.
# Right: step 40 is kept.
# CONTROL=1 leaves the harmless NaN out.
. "$(dirname "$0")/../../lib/lib.sh" agents
build masks.c
agent n0 r0 A; agent n1 r1 A; up 2
harmless=1; ! control || harmless=0
as_rank 0 1 first ./model 1 $(seq -f "%g:$harmless" 2 40) $(seq -f %g:1000 41 50) || no_setup "the run"
op list
holds list "any(c['step'] == 40 for c in j)" || wrong "the NaNs came at step 41, and the store has only steps $(steps durable)"
right "step 40 is kept"

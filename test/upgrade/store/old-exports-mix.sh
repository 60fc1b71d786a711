#!/bin/bash
# OLD is release 0.3.0. It exports steps 10 and 20. The second export is copied over the first, and the copy is cut short after rank 0.
# The new release imports that directory into a new store.
# Wrong: the import succeeds, and the checkpoint has rank 0 at step 20 and rank 1 at step 10.
# Right: an export that cannot be checked is refused without --edited, or else all ranks get one step.
# With CONTROL=1 the new release makes the exports.
. "$(dirname "$0")/../../lib/lib.sh" agents
first=${OLD:?}; control && first=$P
P=$first build_rank; K=$first/bin/kedge
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" 10 durable && op export mixed && play first "n0 n1" 20 durable && op export later || no_setup "$(cat first)"
stop n0 n1; cp -a later/checkpoint.json later/rank0 mixed/
build_rank; K=$P/bin/kedge S=$T/new store_made=
agent n0 r0 two; agent n1 r1 two; up 2
op import mixed || right "the import is refused"
play second "n0 n1"; cat second
grep -q 'WRONG BYTES' second && wrong "the import mixed two checkpoints: $(sort second | xargs)"
right "$(head -n 1 second)"

#!/bin/bash
# Three passing NaNs make Kedge pin steps 20, 40 and 60. The operator goes back with `rollback --step 10 --pin-newer`, which is to pin all that
# it leaves, and later returns to step 80. A fourth NaN then comes. There is no fault.
# Wrong: --pin-newer passed step 60 by, as it was pinned already. That pin is still Kedge's own, so it is released, and step 60 is deleted.
# Right (promise 8): every checkpoint that --pin-newer covered stays until the operator unpins it.
# With CONTROL=1 the operator also runs `kedge pin` on step 60.
. "$(dirname "$0")/../../lib/lib.sh" agents
build masks.c
agent n0 r0 A; agent n1 r1 A; up 2
as_rank 0 1 first ./model 10 && op pin "$(id_of 10)" || no_setup "the first run"
as_rank 0 1 second ./model 20 30:1 40 50:0,1 60 70:0,0,1 80 || no_setup "the second run"
op rollback --step 10 --pin-newer || no_setup "no rollback"
! control || op pin "$(id_of 60)" || no_setup "no pin"
op list
holds list "any(c['step'] == 60 and c['pinned'] for c in j)" || no_setup "step 60 is not pinned"
op rollback --step 80 || no_setup "no way back"
as_rank 0 1 third ./model 90 100:0,0,0,1 110 120 130 || no_setup "the third run"
op list
holds list "any(c['step'] == 60 and c['pinned'] for c in j)" || wrong "step 60, which --pin-newer covered and nobody unpinned, is gone: the store has $(steps durable)"
right "step 60 is still pinned"

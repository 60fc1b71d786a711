#!/bin/bash
# OLD is release 0.2.0. A job with a protected output saves steps 10, 20 and 30 under it, and is upgraded. The operator goes back to
# step 10 with --pin-newer for a trial, which writes steps 21, 31 and 41. Then the operator gives the trial up, and returns to step 30.
# Wrong: the restore succeeds with step 30's state, and the output has the trial's lines 21 and 31 in place of 20 and 30. Kedge itself
# had cut those to out.cut-1, and noted that in .out.kedge-cuts, a file that 0.2.0 never wrote, so each cut in it came after the checkpoint.
# Right: the output is 10 20 30, or the restore fails. With CONTROL=1 the new release saves the first three steps too.
. "$(dirname "$0")/../../lib/lib.sh" pair
first=${OLD:?}; [ -z "$CONTROL" ] || first=$P
export OUT=out
grid() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 2 --max-failures 1 -- ./grid "$@" >log 2>&1; }
P=$first build grid.c grid; K=$first/bin/kedge
pair_up --keep-durable 3 && grid 10 20 30 && pair_down || no_setup "$(cat log)"
build grid.c grid; K=$P/bin/kedge
pair_up && own=$(id_of 30) && op rollback --step 10 --pin-newer && grid 21 31 41 && op rollback "$own" || no_setup "$(cat log)"
grid || right "the restore is refused: $(cat log)"
cat log; grep -q 'restored step 30' log || no_setup "another step was restored"
[ "$(xargs <out)" = "10 20 30" ] && right "the output is the job's own"
wrong "step 30 was restored with no complaint, and the output has steps $(xargs <out)"

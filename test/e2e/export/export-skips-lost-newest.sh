#!/bin/bash
# A file of the newest checkpoint, step 200, is purged from the store, and the agents find it lost. A restore now refuses to go back unasked.
# Wrong: `kedge export DIR`, `kedge export -` and `kedge.open(store)`, which give "the newest", give step 100 with no error or warning.
# Right (data.md; promises.md, "Going back"): they fail, or say on standard error that the newest is lost.
# With CONTROL=1 nothing is purged.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable 200 durable >log && op clean || no_setup "$(cat log)"
[ -n "$CONTROL" ] || rm "$S"/checkpoints/"$(id_of 200)"-*/00/*.bundle || no_setup "no file"
op verify; pair_down
if ! op export --rank 1 --region state --length 8 - >bytes 2>said; then
    [ -z "$CONTROL" ] && right "refused: $(cat said)"
    wrong "a whole checkpoint was refused: $(cat said)"
fi
step=$(od -An -td8 bytes | tr -d ' ')
[[ $step == 200 || -s said ]] && right "step $step. $(cat said)"
wrong "asked for the newest, export wrote the bytes of step $step, said nothing, and exited with 0"

#!/bin/bash
# One bit of an export's checkpoint.json is damaged, so that its 3 ranks read as 2. The export is imported without --edited.
# Wrong: Kedge commits a checkpoint that lacks the last rank, though the file's own total and the directory rank2 show it.
# Right: a changed export is refused, or all of it is imported. With CONTROL=1 nothing is damaged.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run --ranks 3 -- ../rank 1 </dev/null && op export copy || no_setup "no export"
control || sed -i 's/"ranks": 3/"ranks": 2/' copy/checkpoint.json
S=$T/second; new_store
run --store "$S" --max-failures 1 -- "$K" import copy </dev/null || { control && no_setup "the import"; right "refused"; }
op export again || no_setup "no second export"
cmp copy/rank2/regions/state again/rank2/regions/state && right "every rank was imported"
wrong "the import gave 0, and its durable checkpoint has only $(cd again && echo rank*)"

#!/bin/bash
# A job with the months 3, 6, 9 and 12 is archived, rolled back to 3, and archived again. Its owner unpins the abandoned month 6 in the archive.
# The job then goes on, and its new months are archived.
# Wrong: the unpin gives 0 and deletes nothing, then or later.
# Right (archive.md: an unpin deletes any checkpoint but the newest): its room is freed. With CONTROL=1 there is no rollback.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
job() { timeout -k 10 110 "$K" run --store "$S" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 1 -- ./rank "$@" >log 2>&1 || no_setup "$(cat log)"; }
new_store
job p3 p6 p9 p12
month=$(id_of 6)
op archive --kept archive && { control || { op rollback --step 3 && op archive --kept archive; }; } || no_setup "no archive"
op unpin "$month" && "$K" unpin --store archive "$month" || wrong "the unpin is refused"
! ls -d archive/checkpoints/"$month"-* 2>/dev/null || wrong "the unpin has deleted nothing"
newest=$(id_of "$(control && echo 12 || echo 3)")
op unpin "$newest" && "$K" unpin --store archive "$newest" || wrong "the second unpin is refused"
job p+1 p+2
op archive --kept archive || no_setup "no later months"
"$K" list --store archive
! ls -d archive/checkpoints/"$newest"-* 2>/dev/null || wrong "the month that was the newest at its unpin still takes its room in the archive"
right "the month is deleted"

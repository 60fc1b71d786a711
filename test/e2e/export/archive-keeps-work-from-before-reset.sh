#!/bin/bash
# A job pins steps 3, 6 and 9, and is archived. It is rolled back to step 3, and that is undone by a rollback to step 9. Later it is reset,
# saves up to step 2 with other input, and is archived again.
# Wrong: the archive still calls the old steps 6 and 9 the job's own, so `--step 9` starts a branch from work that the reset has left.
# Right (archive.md): they are passed over, and only their IDs name them. With CONTROL=1 there are no rollbacks.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
job() { rm -rf disk; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 1 -- ./rank "${@:2}" >log 2>&1; }
new_store
TAG=1 job "$S" p3 p6 p9 && op archive --kept archive || no_setup "$(cat log)"
last=$(id_of 9)
control || { op rollback --step 3 && op rollback "$last"; } || no_setup "no rollbacks"
op reset --yes || no_setup "no reset"
cp -a archive early
! op archive early && ! "$K" archive --store early --step 9 branch || wrong "with nothing to copy, the archive has not learnt of the reset"
TAG=2 job "$S" p2 || no_setup "$(cat log)"
op archive --kept archive || wrong "the archive is refused"
"$K" list --store archive
"$K" archive --store archive --step 9 branch || right "the archive has learnt of the reset"
job branch 10
wrong "step 9 is from before the reset, and a branch from the archive has: $(grep -m1 'rank 0' log)"

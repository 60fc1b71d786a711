#!/bin/bash
# A job pins steps 3, 6 and 9, is rolled back to 3, and pins another step 6. It is archived with --kept after each run, as from cron.
# Wrong: the job's store refuses `--step 9`, which was passed over, but the archive lists it as the job's own, and starts a branch from it.
# Right: by its step, the archive gives nothing that the job has left. With CONTROL=1 there is no rollback, and step 9 is given.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
job() { rm -rf disk; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 1 -- ./rank "${@:2}" >log 2>&1; }
new_store
TAG=1 job "$S" p3 p6 p9 && op archive --kept archive || no_setup "$(cat log)"
control || { op rollback --step 3 && TAG=2 job "$S" p6; } || no_setup "$(cat log)"
op archive --kept archive || wrong "the second archive fails"
op archive --step 9 direct; direct=$?
"$K" archive --store archive --step 9 branch; archived=$?
[ $archived = $direct ] || wrong "step 9 has status $direct from the job's store, and $archived from its archive: $("$K" list --store archive)"
right "the archive and the job's store agree about step 9"

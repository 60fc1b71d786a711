#!/bin/bash
# A bucket has Amazon's documented habits: a conditional write first meets a 409, an upload's end first gets 200 with an error in its body,
# and a tenth of all requests get SlowDown. A node with an empty disk then resumes the job.
# Right: both runs finish, and the second restores the first's bytes. CONTROL=1: the bucket has no habits.
. "$(dirname "$0")/../../lib/lib.sh" ruled
build_rank; export KEDGE_SOCKET=$T/sock KB=30000
control || rules 'conflict 2 ^PUT .*/log/0+1$' 'late 2 ^POST .*uploadId' 'every 10 .'
run() { timeout 200 "$K" run --store "$S" --agent "--dir $T/disk$1" -- ./rank "$1" >log 2>&1 || wrong "run $1: $(cat log)"; }
run 1
run 2
grep -q 'restored step 1' log || wrong "$(cat log)"
for habit in conflict late every; do control || grep -q "^$habit " g.log || no_setup "no request met $habit"; done
op verify --store-only || wrong "the checkpoints do not verify"
right "the job bore them all"

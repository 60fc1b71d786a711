#!/bin/bash
# A job with --same-nodes stops with step 2 only on its nodes' disks. The bucket answers the write of its last notice with 503 for two seconds.
# The next allocation has other nodes.
# Wrong: neither run says that step 2 is lost. The job silently resumes from step 1.
# Right: the second run says what was lost, or the first drains what it could not record.
# CONTROL=1: the bucket takes the notice.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
build steps.c
flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --same-nodes --stop-wait 1s)
"$K" run "${flags[@]}" --hosts a1,a2,a3 -- ./model 1 durable touchbegun awaitslow 2 saved touchsaved awaitnever >a.log 2>&1 & run=$!
within 100 test -e begun || no_setup "$(cat a.log)"
slow='delay 30 ^PUT .*\.bundle'
rules "$slow"; touch slow
within 100 test -e saved || no_setup "$(cat a.log)"
sleep 3 # for the notice of the start-up
control || rules "$slow" 'busy 2 ^PUT .*/notice$'
kill -TERM $run; wait $run; status=$?
rules; cat a.log
control || grep -q '^busy' g.log || no_setup "no notice was refused"
[ $status = 75 ] || right "the first run ends with $status"
op status
timeout 100 "$K" run "${flags[@]}" --hosts b1,b2,b3 -- sh -c './model 3 durable && kedge events && kedge list' >b.log 2>&1
cat b.log
grep -q 'restored step' b.log || no_setup "no restore"
! grep -q 'restored step 2' b.log || right "nothing is lost"
grep -q 'step 2' b.log || wrong "step 2 was saved and left on the disks; the next run says only: $(grep 'resumed from' b.log)"
right "$(grep -m1 'step 2' b.log)"

#!/bin/bash
# The rule keeps every tenth step. A purge takes a file of step 10, which the nodes no longer have. The next allocation lists it as lost, and finishes the job.
# Wrong: `kedge drain --wait` gives 0, and so does `kedge run`, whose log has no word of the month.
# Right (retention.md): both fail and name it, until it is given up. With CONTROL=1 the month is pinned too.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--ranks 1 --agent '--keep-durable 2,10steps:50')
run -- ./rank $(control && echo p)10 20 30 >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk" "$(find "$S/checkpoints/$(id_of 10)"-* -name '*.bundle' | head -n 1)"
run -- ./rank 40 awaitgo 50 >log 2>&1 & job=$!
await holds status "j['run']['connected'] and [c for c in j['checkpoints'] if c['step'] == 10 and c['state'] == 'lost']"
op drain --wait; drained=$?
touch go; wait $job
code=$?; cat log; op list
[ $drained != 0 ] && [ $code != 0 ] || wrong "the leader calls step 10 lost, but drain --wait gave $drained, and the run $code: $(tail -n 1 log)"
month=$(id_of 10)
grep -q "$month" log || wrong "the log does not name the month"
op unpin "$month" || wrong "it cannot be given up"
run -- ./rank 60 >log 2>&1 || wrong "it still fails once the month is given up: $(tail -n 1 log)"
right "the month is named until it is given up"

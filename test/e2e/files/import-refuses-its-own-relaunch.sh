#!/bin/bash
# `kedge run -- kedge import`, as the help gives it, loses a node while the import is being drained. A spare takes its place.
# Wrong: the relaunched import is refused because of its own checkpoint. That counts as a crash, a healthy node is evicted, and the status is 70 or 75.
# Right (docs/run.md: "Spares take its ranks"; 70 means that "the job has failed"): status 0, since the import is durable. With CONTROL=1 no node is lost.
# Takes about 40 s
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
for rank in 0 1; do head -c 512K /dev/urandom >u.$rank; done
begin a --hosts 'a[1-3]' --spares 1 --agent '--drain-rate 64KB/s' -- "$K" import --step 7 --region u=u.%d
await eval '[ "$(steps saved)" = 7 ]'
control || kill -9 "$(pgrep -f "^$K agent .*--name a2")" || no_setup "no agent"
is_settled() { said a 'already has checkpoints' || is_over "$a"; }
within 300 is_settled || wrong "it does not end: $(logs)"
! said a 'already has checkpoints' || wrong "the relaunched import is refused: $(logs)"
ends a 0
right "the import is durable"

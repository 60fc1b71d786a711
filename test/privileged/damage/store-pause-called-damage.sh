#!/bin/bash
# The store pauses once while `kedge verify` reads a durable checkpoint, for a little longer than --restore-wait, and then goes on. No file is harmed.
# Wrong: the one read that timed out is called corruption. Kedge reports damage, stops calling the checkpoint durable, and writes the file again.
# Right (promise 2): the read is tried again, and no damage is reported.
# With CONTROL=1 the store does not pause.
. "$(dirname "$0")/../../lib/lib.sh" agents
need ruled
for n in 0 1; do agent n$n r$n A --nodes 2 --restore-wait 5s; done; up 2
play first "n0 n1" 1 durable || no_setup "$(cat first)"
control || rules 'delay 1 GET .*\.bundle'
op verify >verified 2>&1 & verifier=$!
if ! control; then
  await grep -q '^delay GET' g.log
  kill -STOP "$minio_pid"; rules
  sleep 8 # the pause
  kill -CONT "$minio_pid"
fi
wait $verifier; echo "verify gives $?"
cat verified
op events >told
! grep -q 'damage' told || wrong "the store only paused, and Kedge reports: $(grep -m1 damage told)"
right "no damage is reported"

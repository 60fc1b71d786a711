#!/bin/bash
# Step 10 is archived. Step 20 is pinned and step 30 saved, and only the nodes' disks have those when the store is purged.
# The user makes the store again from the archive, at the same path, and starts the job on the same nodes.
# Wrong: it resumes from step 10 with no word of steps 20 and 30, and once it has saved, nothing lists them. A new store there would have been refused.
# Right (promises 4 and 13; operate.md: "restores fail until you choose"): the agents refuse, and name the way to step 30. With CONTROL=1 the store comes from `cp -a`.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1 2; do agent n$n r$n "$@" --nodes 3 --restore-wait 3s --heartbeat 2s; done; }
start A; up 3
play first "n0 n1" p10 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1 n2
op archive --kept archive && cp -a "$S" backup || no_setup "no archive"
start B --drain-rate 10B/s; up 3
play second "n0 n1" p20 30 || no_setup "$(cat second)"
stop n0 n1 n2; rm -rf "$S"
if control; then cp -a backup "$S"; else "$K" archive --store archive "$S"; fi || no_setup "no new store"
start C
has_ended() { ! kill -0 "${pid[n0]}" 2>/dev/null; }
if control; then
  up 3
  within 60 holds status "j.get('fork')" || wrong "the operator is not asked to choose"
  right "the operator is asked to choose"
fi
within 60 has_ended && grep -q 'copies for an earlier store' n0.log || wrong "the agents serve the archived step: $(op list)"
stop n1 n2
mv "$S" remade
op recover --from "$(grep -oP 'recover --from` on \K\S+(?=\. )' n0.log | tail -n 1)" || wrong "the way on fails"
start D; up 3
play third "n0 n1" 31 durable && [ "$(restored third)" = 30 ] || wrong "the job does not have step 30: $(cat third)"
right "the agents refuse the archived step, and the job goes on from the nodes' copies"

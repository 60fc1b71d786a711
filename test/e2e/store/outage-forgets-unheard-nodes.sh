#!/bin/bash
# Step 20 is saved on two nodes, which the second allocation waits for in vain. Its job resumes from step 10, and the store goes away.
# Wrong: after twice --restore-wait the two are forgotten, and step 30 is reported saved, though only this allocation's nodes
#   know that step 20 is passed over. A third allocation on the two then restores step 20.
# Right (faults.md, "When the store is down"): step 30 is not reported saved until the store is back, or step 20 is never restored.
# With CONTROL=1 the store stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 2s "${@:3}"; done; up "$(wc -w <<<"$2")"; }
start A "a0 a1" --nodes 2
play first a0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0 a1; start B "a0 a1" --nodes 2 --drain-rate 1KB/s
play first a0 20 || no_setup "the second run: $(cat "$T/first")"
stop a0 a1; start C "b0 b1 b2"
WAIT=10 launch second b0 "await$T/go" t30
within 120 said second "restored step 10" || no_setup "the third run: $(cat "$T/second")"
op unpin "$(saved_id first 10)" >/dev/null || no_setup "the store log is behind" # returns once the log has all the rest
[ -n "$CONTROL" ] || mv "$S" "$T/away"
touch "$T/go"; ended; stop b0 b1 b2
grep '^rank 0' "$T/second"
[ -n "$CONTROL" ] || mv "$T/away" "$S"
start D "a0 a1" --nodes 2
play third a0; cat "$T/third"
if said second "saved step 30" && [ "$(restored third)" = 20 ]; then exit 1; fi
said third restored || no_setup "the last run restored nothing"

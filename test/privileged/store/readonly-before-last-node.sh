#!/bin/bash
# Step 20 is saved on nodes a0 and a1 only. The next allocation is on three other nodes, and the store turns read-only before the last of them joins.
# Its job resumes from step 10.
# Wrong: step 30 is reported saved, though only this allocation's nodes know that step 20 is passed over.
#   A third allocation on a0 and a1 then restores step 20.
# Right (faults.md, "When the store is down"): step 30 is not reported saved until the store is back, or step 20 is never restored.
# With CONTROL=1 the store turns read-only after the last node has joined. Needs root, for a mount namespace.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=64
mkdir "$S"; mount --bind "$S" "$S" || no_setup "mount"
at_exit 'umount "$S"'
mode() { within 120 mount -o "remount,bind,$1" "$S" 2>/dev/null || no_setup "remount"; }
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a0 a1" --nodes 2; up 2
play first a0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0 a1; start B "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
play first a0 20 || no_setup "the second run: $(cat "$T/first")"
stop a0 a1; start C "b0 b1" --nodes 3; up 2
[ -n "$CONTROL" ] || mode ro
start C b2 --nodes 3; up 3
WAIT=10 launch second b0 "await$T/go" t30
within 120 said second "restored step 10" || no_setup "the third run: $(cat "$T/second")"
[ -z "$CONTROL" ] || { op unpin "$(saved_id first 10)" >/dev/null; mode ro; } # returns once the log has all the rest
touch "$T/go"; ended; stop b0 b1 b2
cat "$T/second"
mode rw
start D "a0 a1" --nodes 2; up 2
play third a0; cat "$T/third"
if said second "saved step 30" && [ "$(restored third)" = 20 ]; then exit 1; fi
said third restored || no_setup "the last run restored nothing"

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Step 20 is saved on nodes a0 and a1 only. The next allocation is on three other nodes, and the store turns read-only before the last of them joins.
# Its job resumes from step 10.
# Wrong: step 30 is reported saved, though only this allocation's nodes know that step 20 is passed over.
#   A third allocation on a0 and a1 then restores step 20.
# Right (promises.md, "The store is down"): step 30 is not reported saved until the store is back, or step 20 is never restored.
# With CONTROL=1 the store turns read-only after the last node has joined. Needs root, for a mount namespace.
[ -n "${INSIDE:-}" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KB=64
mkdir "$store"; mount --bind "$store" "$store" || nope "mount"
trap 'end_all; umount "$store"; finish' EXIT
mode() { within 20 mount -o "remount,bind,$1" "$store" 2>/dev/null || nope "remount"; }
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a0 a1" --nodes 2; up 2
run first a0 10 durable || nope "the first run: $(cat "$d/first")"
stop a0 a1; start B "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
run first a0 20 || nope "the second run: $(cat "$d/first")"
stop a0 a1; start C "b0 b1" --nodes 3; up 2
[ -n "$CONTROL" ] || mode ro
start C b2 --nodes 3; up 3
WAIT=10 launch second b0 "await$d/go" t30
within 30 said second "restored step 10" || nope "the third run: $(cat "$d/second")"
[ -z "$CONTROL" ] || { op unpin "$(id_of first 10)" >/dev/null; mode ro; } # returns once the log has all the rest
touch "$d/go"; ended; stop b0 b1 b2
cat "$d/second"
mode rw
start D "a0 a1" --nodes 2; up 2
run third a0; cat "$d/third"
if said second "saved step 30" && [ "$(restored third)" = 20 ]; then exit 1; fi
said third restored || nope "the last run restored nothing"

#!/bin/bash
# As unsaved-call-deletes-half-drained, but the store has room for step 11 only without step 20's directory.
# Wrong: the directory stays until the job has saved, so the job never saves.
# Right (promise 7): step 11 is saved, and an event tells of what went. With CONTROL=1 the store has room.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$S"'
export KB=2048 GOMAXPROCS=2
{ mkdir "$S" && mount -t tmpfs -o size=64M,mode=700 store "$S"; } || no_setup "no tmpfs"
start() { local n; for n in $2; do agent "$n" "${n:0:1}" "$1" --restore-wait 3s --nodes "$(wc -w <<<"$2")" "${@:3}"; done; up "$(wc -w <<<"$2")"; }
start A "a0 b0" --drain-rate 1500KB/s --store-slots 1
play first "a0 b0" 10 durable 20 || no_setup "the first run: $(cat "$T/first")"
drained() { find "$S/checkpoints/$(saved_id first 20)"-* -name '*.bundle' 2>/dev/null; }
half() { [ -n "$(drained)" ]; }
within 120 half; stop a0 b0
[ "$(drained | wc -l)" = 1 ] || no_setup "the drain was not caught"
start B "c0 c1"
launch second "c0 c1" "await$T/go" 11
within 120 said second "restored step 10" || no_setup "the second run: $(cat "$T/second")"
[ -n "$CONTROL" ] || mount -o "remount,size=$(($(df -k --output=used "$S" | tail -n 1) + 3072))k" "$S" || no_setup "the store cannot be shrunk"
touch "$T/go"; ended; cat "$T/second"
said second "saved step 11" && { [ -n "$CONTROL" ] || op events | grep 'no room in the store'; }

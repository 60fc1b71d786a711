#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# As unsaved-call-deletes-half-drained, but the store has room for step 11 only without step 20's directory.
# Wrong: the directory stays until the job has saved, so the job never saves.
# Right (promise 7): step 11 is saved, and an event tells of what went. With CONTROL=1 the store has room.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
finish() { end_all; umount -l "$store"; rm -rf "$d"; } 2>/dev/null
export KB=2048 GOMAXPROCS=2
{ mkdir "$store" && mount -t tmpfs -o size=64M,mode=700 store "$store"; } || nope "no tmpfs"
start() { local n; for n in $2; do agent "$n" "${n:0:1}" "$1" --restore-wait 3s --nodes "$(wc -w <<<"$2")" "${@:3}"; done; up "$(wc -w <<<"$2")"; }
start A "a0 b0" --drain-rate 1500KB/s --store-slots 1
run first "a0 b0" 10 durable 20 || nope "the first run: $(cat "$d/first")"
drained() { find "$store/checkpoints/$(id_of first 20)"-* -name '*.bundle' 2>/dev/null; }
half() { [ -n "$(drained)" ]; }
within 60 half; stop a0 b0
[ "$(drained | wc -l)" = 1 ] || nope "the drain was not caught"
start B "c0 c1"
launch second "c0 c1" "await$d/go" 11
within 60 said second "restored step 10" || nope "the second run: $(cat "$d/second")"
[ -n "$CONTROL" ] || mount -o "remount,size=$(($(df -k --output=used "$store" | tail -n 1) + 3072))k" "$store" || nope "the store cannot be shrunk"
touch "$d/go"; ended; cat "$d/second"
said second "saved step 11" && { [ -n "$CONTROL" ] || op events | grep 'no room in the store'; }

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# All three of --nodes are up when the store turns read-only. Two more are added by hand, and the job saves step 20 on them while b0 is down. Then all nodes
# lose power, and a0 and a1 their disks. The first three return first, and the two well within --restore-wait.
# Wrong: neither --nodes, the store log nor a record tells of the two, so the restore does not wait for them, and takes step 10.
# Right (promise 4): step 20 is restored. With CONTROL=1 the store stays writable.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
finish() { end_all; umount -l "$store/log"; rm -rf "$d"; } 2>/dev/null
export KB=64 GOMAXPROCS=2
start() { local n; for n; do agent "$n" "${n:0:1}" A --nodes 3 --restore-wait 100s; done; }
start a0 a1 b0; up 3
run first "a0 b0" 10 durable || nope "the first run: $(cat "$d/first")"
mount --bind "$store/log" "$store/log" || nope "no bind mount"
[ -n "$CONTROL" ] || mount -o remount,bind,ro "$store/log" || nope "no read-only mount"
start a2 b1; up 5
stop b0; up 4
run second "a2 b1" 20 || nope "the second run: $(cat "$d/second")"
stop "${!pid[@]}"; umount "$store/log"; rm -r "$d/a0" "$d/a1"
start a0 a1 b0; up 3
launch third "a0 b0"
within 10 said third restored
start a2 b1
ended || nope "the third run: $(cat "$d/third")"
up 5; op list
echo "step 20 was saved, all of its nodes came back within the restore wait, and the restore took step $(restored third)"
[ "$(restored third)" = 20 ]

#!/bin/bash
# Three of five nodes are up when the store turns read-only. The other two join, and the job saves step 20 on them while b0 is down. Then all nodes
# lose power, and a0 and a1 their disks. The first three return first, and the two well within --restore-wait.
# Wrong: neither the store log nor a record tells of the two, so the restore does not wait for them, and takes step 10.
# Right (promise 4): step 20 is restored. With CONTROL=1 the store stays writable.
# Takes about 100 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$S/log"'
export KB=64 GOMAXPROCS=2
start() { local n; for n; do agent "$n" "${n:0:1}" A --nodes 5 --restore-wait 100s; done; }
start a0 a1 b0; up 3
play first "a0 b0" 10 durable || no_setup "the first run: $(cat "$T/first")"
mount --bind "$S/log" "$S/log" || no_setup "no bind mount"
[ -n "$CONTROL" ] || mount -o remount,bind,ro "$S/log" || no_setup "no read-only mount"
start a2 b1; up 5
stop b0; up 4
play second "a2 b1" 20 || no_setup "the second run: $(cat "$T/second")"
stop "${!pid[@]}"; umount "$S/log"; rm -r "$T/a0" "$T/a1"
start a0 a1 b0; up 3
launch third "a0 b0"
within 10 said third restored
start a2 b1
ended || no_setup "the third run: $(cat "$T/third")"
up 5; op list
echo "step 20 was saved, all of its nodes came back within the restore wait, and the restore took step $(restored third)"
[ "$(restored third)" = 20 ]

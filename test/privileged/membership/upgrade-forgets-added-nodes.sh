#!/bin/bash
# OLD is release 0.4. All three of --nodes are up when the store turns read-only. Two more are added, and the job saves step 20 with a shard on those
# two alone. Then all nodes lose power, and Kedge is upgraded. The three return first, and the two well within --restore-wait.
# Wrong: the old release named the two only in its commit records, so the restore does not wait for them, and takes step 10.
# Right (promises 1 and 4): step 20 is restored. With CONTROL=1 the store stays writable.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$S/log"'
export KB=64 GOMAXPROCS=2
start() { local n; for n; do agent "$n" "${n:0:1}" A --nodes 3 --restore-wait 100s; done; }
mv rank new-rank; P=$OLD build_rank; K=$OLD/bin/kedge
start a0 a1 b0; up 3
play first "a0 b0" 10 durable || no_setup "the first run: $(cat first)"
mount --bind "$S/log" "$S/log" || no_setup "no bind mount"
control || mount -o remount,bind,ro "$S/log" || no_setup "no read-only mount"
start a2 b1; up 5
stop b0; up 4
play second "a2 b1" 20 || no_setup "the second run: $(cat second)"
stop "${!pid[@]}"; umount "$S/log"
mv new-rank rank; K=$P/bin/kedge
start a0 a1 b0; up 3
launch third "a0 b0"
within 10 said third restored
start a2 b1
ended || no_setup "the third run: $(cat third)"
[ "$(restored third)" = 20 ] || wrong "step 20 was saved, all of its nodes came back within the restore wait, and the restore took step $(restored third)"

#!/bin/bash
# The store's file system is full. The job is started again and again, as by --requeue or a chain of dependent jobs, and each allocation claims an epoch.
# Wrong: claims are never deleted, so they use up the reserve. Then no allocation can restore, and `kedge unpin` and `kedge reset`, which would free room, fail too.
# Right (format.md: the reserve is "room for the log, given up when the store is full"; promise 7): a full store can still be restored from, or at least be freed.
# With CONTROL=1 there are no allocations while the store is full.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir $T/fs; truncate -s 24M $T/img; mkfs.ext4 -q -m0 -b 4096 $T/img && mount -o loop $T/img $T/fs || no_setup "no loop device"
at_exit 'umount -l $T/fs'
S=$T/fs/store; export KEDGE_SOCKET=$T/own.sock
new_store
allocation() { timeout -k 3 "${limit:-110}" $K run --store $S --max-failures 1 --agent "--dir $T/disk" -- $T/rank "$@" >$T/said 2>&1; }
allocation p10 durable 20 durable 30 durable sleep1 || no_setup "$(cat $T/said)"
pin=$(saved_id said 10)
fill() { head -c 64M /dev/zero >>$T/fs/output; for _ in $(seq 300); do head -c 4k /dev/zero >>$T/fs/output || break; done; sync -f $T/fs; } 2>/dev/null
fill; fill; n=0
while [ -z "$CONTROL" ] && [ $n -lt 30 -a $SECONDS -lt 110 ]; do
    limit=20 allocation # the last one waits for room
    n=$((n + 1)); echo "allocation $n restored '$(restored said)'; $(ls $S/reserve | wc -l) reserve files are left"
    [ "$(restored said)" = 30 ] || { tail -2 $T/said | cut -c1-250; break; }
done
op unpin $pin --timeout 110s; rc=$?
echo "after $n allocations on the full store, the unpin that would free room exited with $rc"
[ $rc = 0 ] || exit 1

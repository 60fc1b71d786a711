#!/bin/bash
# Step 10 is durable, and step 30 is saved on the nodes. The store takes no writes for a while, so `kedge reset --yes` fails with a timeout, and the allocation then ends.
# Wrong: the nodes have deleted step 30, though the reset never reached the store. The next allocation, on the same nodes, neither starts over nor has step 30: it resumes from step 10.
# Right (promises 4 and 11): step 30, or a start from the beginning.
# With CONTROL=1 there is no reset.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir $T/fs; truncate -s 48M $T/img; mkfs.ext4 -q $T/img && mount -o loop $T/img $T/fs || no_setup "no loop device"
at_exit 'umount -l $T/fs'
S=$T/fs/store
for i in 0 1 2; do agent n$i r$i A --nodes 3; done; up 3
launch first n0 10 durable sleep1 touch$T/ready await$T/go 20 30
within 120 test -e $T/ready || no_setup "no first checkpoint"
within 120 mount -o remount,ro $T/fs || no_setup "remount"
touch $T/go; ended || no_setup "$(cat $T/first)"
[ -n "$CONTROL" ] || { op reset --yes --timeout 6s; echo "reset exited with $?"; }
stop n0 n1 n2; mount -o remount,rw $T/fs || no_setup "remount"
for i in 0 1 2; do agent n$i r$i B --nodes 3; done; up 3
play second n0; cat $T/second; got=$(restored second)
echo "step 30 was saved, and the next allocation restored step '$got'"
[ "$got" = 30 -o "$got" = 0 ] || exit 1

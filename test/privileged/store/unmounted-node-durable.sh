#!/bin/bash
# The store is a file system of its own. While the job runs, ONE node loses that mount, and sees the empty directory under it.
# Wrong: the node writes its bundle to that local directory and reports success. The checkpoint is called durable, and the good ones before it are
# deleted. An allocation on other nodes then has nothing to restore.
# Right (promise 2): what is called durable is whole in the store. The bundle's other holder drains it, so step 30 is durable and is restored.
# With CONTROL=1 the node keeps its mount.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir $S; mount -t tmpfs -o mode=700 none $S || no_setup "mount"
at_exit 'umount -l $S'
as=(unshare --mount --propagation private)
agent n0 r0 A --nodes 4; up 1
for i in 1 2 3; do agent n$i r$((i % 2)) A --nodes 4; done; up 4
as=()
WAIT=60 launch first "n1 n2" 10 durable sleep3 touch$T/ready await$T/go 20 durable 30 durable sleep1
within 120 test -e $T/ready || no_setup "no first checkpoint"
victim=$([ "$(ask status "j['leader']")" = n1 ] && echo n2 || echo n1)
[ -n "$CONTROL" ] || nsenter --mount -t ${pid[$victim]} umount -l $S || no_setup "umount"
touch $T/go; ended; op list
durable=$(sed -n 's/^rank 0 durable step \([0-9]*\).*/\1/p' $T/first | tail -1)
stop n0 n1 n2 n3
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 3s; done; up 2
play second "m0 m1" || play second "m0 m1"; grep '^rank 0' $T/second | cut -c1-250; op list
echo "step $durable was reported durable, and an allocation on other nodes restored step '$(restored second)'"
[ "$durable" = 30 ] && [ "$(restored second)" = 30 ] || exit 1

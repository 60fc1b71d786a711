#!/bin/bash
# The nodes' disks have 16 KiB sectors, which Linux has supported since 6.12 (XFS) for large flash drives. Direct I/O then
# needs 16 KiB alignment, as statx(STATX_DIOALIGN) says. Kedge turns O_DIRECT on, and aligns to 4 KiB whatever the disk.
# The agents start without complaint, but every write of a copy fails with EINVAL, and no checkpoint is saved.
# Right (promise 1): the checkpoints are saved, with copies on both disks.
# Needs: xfsprogs gcc, loop devices, Linux 6.15. CONTROL=1 uses sectors of 4 KiB.
. "$(dirname "$0")/../../lib/lib.sh" agents
at_exit 'umount -l $T/mnt; [ -z "$loop" ] || losetup -d $loop'
build counter.c counter; size=16384; [ -z "$CONTROL" ] || size=4096
truncate -s 600M image; loop=$(losetup --find --show --sector-size $size image) || no_setup "no loop device with such sectors"
mkdir mnt; mkfs.xfs -q -s size=$size -b size=$size $loop >/dev/null 2>&1 && mount $loop mnt || no_setup "no XFS with such sectors"
for n in 0 1; do agent n$n r$n a --dir $T/disk$n --memory 256MiB --nodes 2 --dir $T/mnt/$n; done
within 120 are_up 2 || { grep -h -e --dir n?.log && wrong "the disk was refused"; no_setup "no cluster"; }
export KEDGE_REQUIRED_TIMEOUT=40
as_rank 0 2 one ./counter 60 >>out & a=$!
as_rank 1 2 one ./counter 60 >>out & wait $a $!
sleep 2; $K status --store $S | cut -c1-220
saved=$($K list --store $S | grep -cE 'saved|durable')
echo "$saved checkpoints are kept on disks with $size-byte sectors; the agents logged EINVAL $(cat n?.log | grep -c 'invalid argument') times"
[ $saved -gt 0 ] && ls mnt/0/store-*/bundles/*.bundle mnt/1/store-*/bundles/*.bundle >/dev/null 2>&1 || exit 1

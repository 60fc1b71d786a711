#!/bin/bash
# The disk under a protected output fails its writes for one step. Linux then drops the dirty pages, and reports that once,
# to the next sync: which is Kedge's own. The library ignores the result. Later checkpoints count the lost bytes and are called
# durable. Once the page cache has gone, the restore says OK, and the output has zeros in place of that step.
# Right: no checkpoint counts output whose sync has failed, so on a healthy disk the next run ends with all four steps.
# Needs: e2fsprogs gcc, loop devices. CONTROL=1 leaves the disk healthy.
. "$(dirname "$0")/../../lib/lib.sh" agents
at_exit 'umount -l $T/out; [ -z "$loop" ] || losetup -d $loop; umount -l $T/pool'
build appender.c appender; mkdir pool out
# A thin disk: its first MiB, with all the metadata, is backed, and the rest only while the pool has room.
truncate -s 48M image; mkfs.ext4 -q -b 4096 -N 64 -O ^has_journal,^resize_inode image && mount -t tmpfs -o size=64m pool pool || no_setup "mkfs"
head -c 1M image >pool/image; truncate -s 48M pool/image
loop=$(losetup --find --show pool/image) && mount -o errors=continue,dioread_lock $loop out || no_setup "loop"
cat >before <<END
#!/bin/sh
[ \$1 != 2 -o -n "$CONTROL" ] || cat /dev/zero >pool/ballast 2>/dev/null
[ \$1 != 3 ] || rm -f pool/ballast
END
chmod +x before; agent n0 r0 a --dir $T/disk0 --memory 256MiB; within 120 are_up 1 || no_setup "no agent"
job() { as_rank 0 1 $1 ./appender 4; }
job first 2>&1 | tee first | cut -c1-220
rm -f pool/ballast; echo '#!/bin/sh' >before
umount out && mount $loop out || no_setup "remount"
# A file in many pieces gets a block of metadata outside the first MiB, and the fault may take that too.
[ ! -e out/log ] || cat out/log >/dev/null || no_setup "the fault has damaged the file system"
job second >second 2>&1; rc=$?; cut -c1-220 second
zeros=$(tr -cd '\0' <out/log | wc -c)
echo "the second run exited with $rc after '$(grep '^restored' second)'; $zeros of the output's $(wc -c <out/log) bytes are zeros"
# Whether the zeros show is up to the kernel. It is wrong either way if the launch whose sync failed went on to save.
if grep -q 'sync.*no space' first && [ $(grep -c '^restored' first) = 1 ] && grep -q '^restored step [2-4]' second; then
    echo "a checkpoint counts the output whose sync failed"; exit 1
fi
[ $rc = 0 ] && for s in 1 2 3 4; do head -c 2M /dev/zero | tr '\0' $s; done | cmp -s - out/log || exit 1

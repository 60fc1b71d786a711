#!/bin/bash
# The disk under a watched job's output fails its writes for one step. Linux then drops the dirty pages, and reports that once, to Kedge's own sync.
# Wrong: Kedge passes over that one set, and later checkpoints count the lost bytes. Once the page cache has gone, the output has zeros in place of that step.
# Right: no checkpoint counts output whose sync has failed, so on a healthy disk the next run ends with all four steps.
# Needs: e2fsprogs, loop devices. CONTROL=1 leaves the disk healthy.
. "$(dirname "$0")/../../lib/lib.sh" run
at_exit 'umount -l $T/job/out; [ -z "$loop" ] || losetup -d $loop; umount -l $T/job/pool'
mkdir pool out
# A thin disk: its first MiB, with all the metadata, is backed, and the rest only while the pool has room.
truncate -s 48M image; mkfs.ext4 -q -b 4096 -N 64 -O ^has_journal,^resize_inode image && mount -t tmpfs -o size=64m pool pool || no_setup "mkfs"
head -c 1M image >pool/image; truncate -s 48M pool/image
loop=$(losetup --find --show pool/image) && mount -o errors=continue $loop out || no_setup "loop"
cat >model.sh <<'M'
record() { echo "step $1"; head -c 2M /dev/zero | tr '\0' $1; echo; }
[ "$1" != expected ] || { for s in 1 2 3 4; do record $s; done; exit; }
echo "restored step $KEDGE_RESTORED_STEP"; rm -f pool/ballast
for s in $(seq $((KEDGE_RESTORED_STEP + 1)) 4); do
  [ $s$CONTROL = 2 ] && mkdir struck && cat /dev/zero >pool/ballast
  record $s >>out/log; echo $s >state.$s
  [ $s -le $((KEDGE_RESTORED_STEP + 2)) ] || sh ../await $((s - 2))
done
M
job() { run --watch 'state.{step}' --start-from none --check 'test -s "$1"' --output 'out/log=step {step}' -- sh model.sh >../log 2>&1; rc=$?; cut -c1-220 ../log; }
job
control || grep -q 'some of an output may be lost' ../log || wrong "the launch whose sync failed went on"
rm -f pool/ballast
umount out && mount $loop out || no_setup "remount"
# A file in many pieces gets a block of metadata outside the first MiB, and the fault may take that too.
[ ! -e out/log ] || cat out/log >/dev/null || no_setup "the fault has damaged the file system"
job
[ $rc = 0 ] && sh model.sh expected | cmp - out/log && right "the output has all four steps"
wrong "status $rc, and $(tr -cd '\0' <out/log | wc -c) of the output's bytes are zeros"

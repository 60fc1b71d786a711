#!/bin/bash
# A job ends with a durable checkpoint that is also on both nodes' disks. Another job then uses the same disks, and needs the room.
# Right (promise 7): it deletes those copies, since their store has them, and the first job can still resume.
# With CONTROL=1 the first job's store is away meanwhile, and so its copies stay.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
for n in n0 n1; do
  { mkdir $n && truncate -s 200M $n.image && mkfs.ext4 -q -m 0 -O ^has_journal $n.image && mount -o loop $n.image $n; } || no_setup "no ext4 image"
done
at_exit 'umount -l "$T/n0" "$T/n1"'
start() { agent n0 r0 "$1" --nodes 2 --restore-wait 5s; agent n1 r1 "$1" --nodes 2 --restore-wait 5s; up 2; }
finish() { kill "${pid[n0]}" "${pid[n1]}"; wait "${pid[n0]}" "${pid[n1]}"; }
export KB=16384
start A
play first "n0 n1" 1 durable || no_setup "$(cat first)"
await op drain --wait
await eval '[ "$(find n0 n1 -name durable | wc -l)" = 2 ]'
finish
copies=$(find n0 n1 -name '*.bundle') own=$S S=$T/other store_made=
! control || mv "$own" away
for n in n0 n1; do fallocate -l 90M $n/scratch-of-others; done
start B
GO_ON=1 KEDGE_REQUIRED_TIMEOUT=10 WAIT=10 play other.out "n0 n1" 1 2 3
finish; S=$own
if control; then
  mv away "$own"
  ls $copies || wrong "copies were deleted with no look at their store"
else
  ! ls $copies || wrong "the other job got no room: $(cat other.out)"
fi
start C
play second "n0 n1"
[ "$(restored second)" = 1 ] || wrong "the first job cannot resume: $(cat second)"
right "the first job resumed"

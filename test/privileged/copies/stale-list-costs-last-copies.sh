#!/bin/bash
# A pin's file is purged from a store that takes no new bundles. Kedge notices, and the nodes' power is cut at once. Another job then fills their disks.
# Wrong: the old list of durable copies is back, so the other job deletes the pin's last copies.
# Right (promises 1, 2 and 7): the nodes keep their copies until the file is written again.
# CONTROL=1: the disks are synced before the cut.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
need ruled
export KEDGE_LOOP_IS_DISK=1
for n in a b; do
  mkdir $n; truncate -s 128M $n.image && mkfs.ext4 -q -m 0 $n.image && mount -o loop $n.image $n || no_setup "no disk"
  at_exit "umount -l $T/$n"
done
start() { local n; for n in a b; do agent $n r$n "$@" --nodes 2 --restore-wait 3s; done; up 2; }
start one; KB=12000 play first a p1 durable || no_setup "$(cat first)"
lists() { [ "$(find a b -name durable | wc -l)" = "$1" ]; }
await lists 2; sync -f a b
rules 'refuse 1e9 ^(PUT|POST) .*\.bundle'
s3_request DELETE "$(cd minio && find bucket -name '*.bundle')" || no_setup "no purge"
op verify >verified 2>&1 &
await lists 0
[ -z "$(steps durable)" ] || no_setup "it is still called durable"
! control || sync -f a b
# This is EXT4_IOC_SHUTDOWN, with no flush of the journal.
python3 -S -c "
import fcntl, os, struct
for disk in 'ab': fcntl.ioctl(os.open(disk, os.O_RDONLY), 0x8004587d, struct.pack('I', 2))" || no_setup "no power cut"
stop a b
for n in a b; do await umount $n; mount -o loop $n.image $n || no_setup "no disk after the cut"; done
echo "the lists after the cut: $(find a b -name durable | paste -sd' ')"
pinned=$S; S=$T/other; new_store
start two --drain-rate 1KB/s; KB=12000 WAIT=8 KEDGE_REQUIRED_TIMEOUT=8 play second a p1 p2 p3 p4 p5 p6 p7 p8 p9; tail -n 1 second; stop a b
S=$pinned; rules
start three; KB=12000 play third a; cat third
[ "$(restored third)" = 1 ] || wrong "the pin is gone: $(cat third)"
right "the pin is restored"

#!/bin/bash
# Two nodes in two racks have default settings. The disk of the one with the rank writes a steady 10 MB/s, and so needs 42 s for its 400 MiB.
# Wrong: no single write takes 5 s, so the disk is not called sick. The copy in memory does not count, and the save waits for the whole file.
# Right ("writes less than 16 MB/s for 5 s"): the checkpoint is saved through the store soon after the partner has synced it. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KEDGE_SNAPSHOT=copy KB=$((400 << 10)) GOMAXPROCS=4 # more cores give the disk more writes at once, so each waits longer
blkio=/sys/fs/cgroup/blkio/${T##*/}
speed() { echo "$(mountpoint -d "$T/n0") $1" >"$blkio/blkio.throttle.write_bps_device"; }
first_at_exit 'speed 0'; at_exit 'umount -l "$T/n0"; within 10 rmdir "$blkio"'
mkdir "$blkio" || no_setup "no cgroup v1"
{ mkdir "$T/n0" && truncate -s 8G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
agent n0 r0 A; agent n1 r1 A; up 2
[ -n "$CONTROL" ] || { echo "${pid[n0]}" >"$blkio/cgroup.procs" && speed 10000000; } || no_setup "the disk cannot be slowed"
launch job n0 1
synced() { [ -n "$(find "$T/$1" -name '*.bundle')" ]; }
within 120 synced n1 || no_setup "the partner has no copy: $(cat "$T/job")"
within 120 said job "saved step 1" || wrong "the checkpoint is not saved: $(op status | head -n 2)"
control || ! synced n0 || wrong "the save waited until the slow disk had the whole file"
control || [ "$(steps durable)" = 1 ] || wrong "the save counts on a copy in memory: $(op list)"

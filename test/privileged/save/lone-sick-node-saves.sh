#!/bin/bash
# Two nodes in two racks have the --memory that memory.md asks for, and a slow store. One disk writes only 2 MB/s, which would take a copy in 13 s.
# Wrong: the node gives the write up after 5 s, again and again, though the copy has nowhere else to go. So it saves nothing until the drain has ended.
# Right (faults.md: "saving goes on"): the next checkpoint is saved. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KEDGE_SNAPSHOT=copy KB=$((24 << 10))
blkio=/sys/fs/cgroup/blkio/${T##*/}
speed() { echo "$(mountpoint -d "$T/n0") $1" >"$blkio/blkio.throttle.write_bps_device"; }
first_at_exit 'speed 0'; at_exit 'umount -l "$T/n0"; within 10 rmdir "$blkio"'
mkdir "$blkio" || no_setup "no cgroup v1"
{ mkdir "$T/n0" && truncate -s 1G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
flags=(--drain-rate 10KB/s --memory 30MiB)
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}"; up 2
[ -n "$CONTROL" ] || { echo "${pid[n0]}" >"$blkio/cgroup.procs" && speed 2000000; } || no_setup "the disk cannot be slowed"
launch job n0 1 2
within 120 said job "saved step 1" || no_setup "the first save: $(cat "$T/job")"
within 90 said job "saved step 2" && exit 0
wrong "90 s after the first save, there is no second: $(tail -n 1 "$T/job")"

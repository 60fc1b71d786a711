#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes in two racks have default settings. The disk of the one with the rank writes a steady 10 MB/s, and so needs 42 s for its 400 MiB.
# Wrong: no single write takes 5 s, so the disk is not called sick. The copy in memory does not count, and the save waits for the whole file.
# Right ("writes less than 16 MB/s for 5 s"): the checkpoint is saved soon after the partner has synced it. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KEDGE_SNAPSHOT=copy KB=$((400 << 10)) GOMAXPROCS=4 # more cores give the disk more writes at once, so each waits longer
blkio=/sys/fs/cgroup/blkio/${d##*/}
speed() { echo "$(mountpoint -d "$d/n0") $1" >"$blkio/blkio.throttle.write_bps_device"; }
finish() { speed 0; end_all; umount -l "$d/n0"; within 10 rmdir "$blkio"; rm -rf "$d"; } 2>/dev/null
mkdir "$blkio" || nope "no cgroup v1"
{ mkdir "$d/n0" && truncate -s 8G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
agent n0 r0 A --drain-rate 1MB/s; agent n1 r1 A --drain-rate 1MB/s; up 2
[ -n "$CONTROL" ] || { echo "${pid[n0]}" >"$blkio/cgroup.procs" && speed 10000000; } || nope "the disk cannot be slowed"
launch job n0 1
synced() { [ -n "$(find "$d/n1" -name '*.bundle')" ]; }
within 60 synced || nope "the partner has no copy: $(cat "$d/job")"
within 20 said job "saved step 1" && exit 0
echo "20 s after the partner synced its copy, the checkpoint is not saved: $(op status | head -n 2)"
exit 1

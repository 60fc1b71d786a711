#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes in two racks have the --memory that install.md asks for, and a slow store. One disk writes only 2 MB/s, which would take a copy in 13 s.
# Wrong: the node gives the write up after 5 s, again and again, though the copy has nowhere else to go. So it saves nothing until the drain has ended.
# Right (operate.md: "saving goes on"): the next checkpoint is saved. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KEDGE_SNAPSHOT=copy KB=$((24 << 10))
blkio=/sys/fs/cgroup/blkio/${d##*/}
speed() { echo "$(mountpoint -d "$d/n0") $1" >"$blkio/blkio.throttle.write_bps_device"; }
finish() { speed 0; end_all; umount -l "$d/n0"; within 10 rmdir "$blkio"; rm -rf "$d"; } 2>/dev/null
mkdir "$blkio" || nope "no cgroup v1"
{ mkdir "$d/n0" && truncate -s 1G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
flags=(--drain-rate 10KB/s --memory 30MiB)
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}"; up 2
[ -n "$CONTROL" ] || { echo "${pid[n0]}" >"$blkio/cgroup.procs" && speed 2000000; } || nope "the disk cannot be slowed"
launch job n0 1 2
within 60 said job "saved step 1" || nope "the first save: $(cat "$d/job")"
within 90 said job "saved step 2" && exit 0
echo "90 s after the first save, there is no second: $(tail -n 1 "$d/job")"
exit 1

#!/bin/bash
# A node has 1 GiB and a sound but slow disk, of 25 MB/s. Its rank has 350 MiB of state, saves it, and then slowly takes 450 MiB more, which
# fits with room to spare. The agent keeps its buffer until the disk has all of it, although the checkpoint is saved, and the kernel kills the rank.
# Right (promise 7: "It gives memory back as the job nears its memory limit"): the rank lives. None of the stated limits applies:
# it takes 0.6 s over the last 64 MiB, no snapshot is open, and no file is staged. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/own.sock
build grows.c grows; export KEDGE_SNAPSHOT=copy; memory=/sys/fs/cgroup/memory/$(basename "$T"); blkio=/sys/fs/cgroup/blkio/$(basename "$T")
first_at_exit 'echo "$device 0" > "$blkio/blkio.throttle.write_bps_device"'
at_exit 'umount -l "$T/k/node0"; losetup -d "$loop"; sleep 1; rmdir "$memory" "$blkio"'
mkdir "$memory" "$blkio" && echo 1G > "$memory/memory.limit_in_bytes" || no_setup "no cgroup v1"
mkdir -p k/node0; truncate -s 4G img; mkfs.ext4 -q -m0 img; loop=$(losetup -f --show --direct-io=on img) && mount "$loop" k/node0 && rmdir k/node0/lost+found || no_setup "no loop device"
device=$(cat "/sys/block/${loop#/dev/}/dev"); [ -n "$CONTROL" ] || echo "$device 25000000" > "$blkio/blkio.throttle.write_bps_device"
cluster up --nodes 2 --racks 2 --plain-store -- --drain-rate 1MB/s; cluster kill node0
inside() { (echo $BASHPID > "$memory/cgroup.procs"; echo $BASHPID > "$blkio/cgroup.procs"; exec "$@"); }
inside "$K" local start --dir "$T/k" node0 >/dev/null || no_setup "node0 did not start"
KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 inside "$K" local exec --dir "$T/k" -- ./grows 350 450 2 >log 2>&1; rc=$?
grep -q saved log || no_setup "$(tail -1 log)"
kills=$(awk '$1 == "oom_kill" { print $2 }' "$memory/memory.oom_control")
grep -q 'done' log && [ "$kills" = 0 ] && right "the rank took all that it wanted"
wrong "the kernel killed $kills process(es) for memory; the rank ended with $rc after it '$(grep took log | tail -1)', beside its 350 MiB, in 1024"

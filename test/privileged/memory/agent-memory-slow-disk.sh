#!/bin/bash
# Two nodes with default caps have 128 MiB of state each, and checkpoint every 2 s. One's disk writes only 5 MB/s, and the store is slow.
# That agent turns diskless by itself, and takes 8 to 9 times the state: at Halyard's 40 GB a node, 360 GB.
# Right (memory.md: with a disk, "memory can reach three times the state"; promise 7): at most 3.25 states plus 384 MiB, or 800 MiB.
# Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/own.sock
build busy.c busy; export KEDGE_SNAPSHOT=copy; blkio=/sys/fs/cgroup/blkio/$(basename "$T")
first_at_exit 'echo "$device 0" > "$blkio/blkio.throttle.write_bps_device"'
at_exit 'umount -l "$T/k/node0"; losetup -d "$loop"; sleep 1; rmdir "$blkio"'
mkdir "$blkio" || no_setup "no cgroup v1"
mkdir -p k/node0; truncate -s 2G img; mkfs.ext4 -q -m0 img; loop=$(losetup -f --show --direct-io=on img) && mount "$loop" k/node0 && rmdir k/node0/lost+found || no_setup "no loop device"
device=$(cat "/sys/block/${loop#/dev/}/dev"); [ -n "$CONTROL" ] || echo "$device 5000000" > "$blkio/blkio.throttle.write_bps_device"
(echo $BASHPID > "$blkio/cgroup.procs"; cluster up --nodes 2 --racks 2 --plain-store -- --drain-rate 2MB/s) || no_setup
ranks=()
for r in 0 1; do KEDGE_RUN=a KEDGE_RANK=$r KEDGE_SIZE=2 timeout 100 "$K" local exec --dir "$T/k" -- env KEDGE_SOCKET="$T/k/run/sockets/node$r" ./busy 128 30 2000 noise 1 & ranks+=($!); done >log 2>&1
wait "${ranks[@]}"; cat log; grep -q calls log || no_setup "$(tail -1 log)"
echo "$device 0" > "$blkio/blkio.throttle.write_bps_device" # the save has waited for this disk or the store
any_saved() { on kedge list | grep -qE '^ *[0-9]+ .*(saved|durable)'; }
[ "$(grep -c calls log)" = 2 ] && within 120 any_saved || wrong "a rank failed, or nothing was saved"
peak=$(awk '/VmHWM/ { print int($2 / 1024) }' /proc/$(ls k/run/pids/node0/server/ | grep -o '^[0-9]*')/status) || no_setup "the agent is gone"
((peak <= 800)) && right "the agent's peak was $peak MiB"
wrong "the agent's peak was $peak MiB, for 128 MiB of state; the manual allows 800"

#!/bin/bash
# A node has 1 GiB and a sound but slow disk, of 25 MB/s. Its rank has 350 MiB of state, saves it, and then slowly takes 450 MiB more, which
# fits with room to spare. The agent keeps its buffer until the disk has all of it, although the checkpoint is saved, and the kernel kills the rank.
# Right (promise 7: "It gives memory back as the job nears its memory limit"): the rank lives. None of the stated limits applies:
# it takes 0.6 s over the last 64 MiB, no snapshot is open, and no file is staged. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk is not slowed.
[ -n "$INSIDE" ] || { unshare -m true || exit 2; INSIDE=1 exec unshare -m bash "$0"; }
P=${PREFIX:?}; K=$P/bin/kedge; HERE=$(cd "$(dirname "$0")" && pwd); T=$(mktemp -d /var/tmp/case.XXXXXX); cd "$T" || exit 2
export KEDGE_SOCKET=$T/own.sock; unset KEDGE_STORE; own=()
extra() { :; }
finish() { extra; ((${#own[@]})) && kill -9 "${own[@]}"; "$K" local down --dir "$T/k"; wait; last; cd /; rm -rf "$T"; } >/dev/null 2>&1
last() { :; }
trap finish EXIT
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
broken() { echo "COULD NOT SET UP: $*"; exit 2; }
build() { cc -O2 -o "${1%.c}" "$HERE/$1" -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || broken "cannot build $1"; }
await() { for _ in $(seq $((${2:-40} * 20))); do eval "$1" && return; sleep 0.05; done; return 1; }
here() { local verb=$1; shift; "$K" local "$verb" --dir "$T/k" "$@" >>local.log 2>&1 || broken "kedge local $verb: $(tail -1 local.log)"; }
op() { timeout 60 "$K" local exec --dir "$T/k" -- "$K" "$@"; }
build grows.c; export KEDGE_SNAPSHOT=copy; memory=/sys/fs/cgroup/memory/$(basename "$T"); blkio=/sys/fs/cgroup/blkio/$(basename "$T")
extra() { echo "$device 0" > "$blkio/blkio.throttle.write_bps_device"; }
last() { umount -l "$T/k/node0"; losetup -d "$loop"; sleep 1; rmdir "$memory" "$blkio"; }
mkdir "$memory" "$blkio" && echo 1G > "$memory/memory.limit_in_bytes" || broken "no cgroup v1"
mkdir -p k/node0; truncate -s 4G img; mkfs.ext4 -q -m0 img; loop=$(losetup -f --show --direct-io=on img) && mount "$loop" k/node0 && rmdir k/node0/lost+found || broken "no loop device"
device=$(cat "/sys/block/${loop#/dev/}/dev"); [ -n "$CONTROL" ] || echo "$device 25000000" > "$blkio/blkio.throttle.write_bps_device"
here up --nodes 2 --racks 2 --plain-store -- --drain-rate 1MB/s; here kill node0
inside() { (echo $BASHPID > "$memory/cgroup.procs"; echo $BASHPID > "$blkio/cgroup.procs"; exec "$@"); }
inside "$K" local start --dir "$T/k" node0 >/dev/null || broken "node0 did not start"
KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 inside "$K" local exec --dir "$T/k" -- ./grows 350 450 2 >log 2>&1; rc=$?
grep -q saved log || broken "$(tail -1 log)"
kills=$(awk '$1 == "oom_kill" { print $2 }' "$memory/memory.oom_control")
grep -q 'done' log && [ "$kills" = 0 ] && right "the rank took all that it wanted"
wrong "the kernel killed $kills process(es) for memory; the rank ended with $rc after it '$(grep took log | tail -1)', beside its 350 MiB, in 1024"

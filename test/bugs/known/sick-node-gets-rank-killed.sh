#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# One of two nodes has 1 GiB and a disk that hangs, and the store is slow. Its rank saves 350 MiB, and then slowly takes 450 MiB more.
# Wrong: the agent's buffer is the checkpoint's second domain, so the agent keeps it, and the kernel kills the rank.
# Right (promise 7): the rank lives. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
cc -O2 -o "$d/grows" "$here/../known/grows.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
memory=/sys/fs/cgroup/memory/${d##*/}
finish() { fsfreeze -u "$d/n0"; end_all; umount -l "$d/n0"; within 10 rmdir "$memory"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$memory" && echo 1G >"$memory/memory.limit_in_bytes"; } || nope "no cgroup v1"
{ mkdir "$d/n0" && truncate -s 4G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
agent n0 r0 A --drain-rate 20MB/s; echo "${pid[n0]}" >"$memory/cgroup.procs" || nope "the cgroup"
agent n1 r1 A --drain-rate 20MB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
(
    export KEDGE_SNAPSHOT=copy KEDGE_STORE=$store KEDGE_RUN=first KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_SOCKET=$d/n0.sock
    echo "$BASHPID" >"$memory/cgroup.procs" && exec "$d/grows" 350 450 2
) >"$d/job" 2>&1
grep -q saved "$d/job" || nope "the save: $(cat "$d/job")"
grep -q 'done' "$d/job" && grep -q '^oom_kill 0' "$memory/memory.oom_control" && exit 0
echo "the kernel killed a process for memory, after the rank $(tail -n 1 "$d/job")"
exit 1

#!/bin/bash
# One of two nodes has 1 GiB and a disk that hangs, and the store is slow. Its rank saves 350 MiB, and then slowly takes 450 MiB more.
# Wrong: the agent's buffer is the checkpoint's second domain, so the agent keeps it, and the kernel kills the rank.
# Right (promise 7): the rank lives. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
build grows.c grows
memory=/sys/fs/cgroup/memory/${T##*/}
first_at_exit 'fsfreeze -u "$T/n0"'; at_exit 'umount -l "$T/n0"; within 10 rmdir "$memory"'
{ mkdir "$memory" && echo 1G >"$memory/memory.limit_in_bytes"; } || no_setup "no cgroup v1"
{ mkdir "$T/n0" && truncate -s 4G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
agent n0 r0 A --drain-rate 20MB/s; echo "${pid[n0]}" >"$memory/cgroup.procs" || no_setup "the cgroup"
agent n1 r1 A --drain-rate 20MB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
(
    export KEDGE_SNAPSHOT=copy KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_SOCKET=$T/n0.sock
    echo "$BASHPID" >"$memory/cgroup.procs" && exec "$T/grows" 350 450 2
) >"$T/job" 2>&1
grep -q saved "$T/job" || no_setup "the save: $(cat "$T/job")"
grep -q 'done' "$T/job" && grep -q '^oom_kill 0' "$memory/memory.oom_control" && exit 0
wrong "the kernel killed a process for memory, after the rank $(tail -n 1 "$T/job")"

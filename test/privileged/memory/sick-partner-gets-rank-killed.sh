#!/bin/bash
# One of two nodes has 1 GiB and a disk that hangs. Its rank has little state, and the other node's has 350 MiB. After a save, the small rank takes 800 MiB.
# Wrong: the sick node holds the other's copy in memory, as the checkpoint's second domain, and the kernel kills the rank.
# Right (promise 7): the rank lives. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
limit 1G; disk n0
agent n0 r0 A --drain-rate 20MB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 20MB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=1 KEDGE_SIZE=2 KEDGE_SOCKET=$T/n1.sock "$T/grows" 350 0 20 >"$T/other" 2>&1 &
grow 0 2 1 800 0
lived

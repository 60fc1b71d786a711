#!/bin/bash
# shellcheck disable=SC2154 # lib.sh sets variables
# One of two nodes has 4 GiB and a disk that hangs, and the store is slow. Its rank saves 125 MiB, and then grows until it would leave about 80 MiB to the agent.
# Wrong: a copy of under a 32nd of the limit counts from memory, so the agent keeps it, and the kernel kills the rank.
# Right (promise 7): the rank lives. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"; . "$here/confined.sh"
limit 4G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
grow 0 1 125 3870 0
lived

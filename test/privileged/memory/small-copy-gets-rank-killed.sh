#!/bin/bash
# One of two nodes has 4 GiB and a disk that hangs, and the store is slow. Its rank checkpoints 125 MiB.
# Whether or not that is saved, it then grows until it would leave about 80 MiB to the agent.
# Wrong: a copy of under a 32nd of the limit counts from memory, so the agent keeps it, and the kernel kills the rank.
# Right (promise 7): the rank lives. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
build grows-anyway.c grows
limit 4G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
grow 0 1 125 3870
lived
if control; then grep -qx saved "$T/job" || wrong "two sound disks did not save it"
else grep -qx 'not saved' "$T/job" && holds list 'not j' || wrong "a checkpoint was saved with one disk's copy: $(op list)"; fi

#!/bin/bash
# As sick-node-gets-rank-killed, with a store so slow that it cannot help. The rank grows whether or not the checkpoint has been saved.
# Wrong: the kernel kills the rank (promise 7), or the agent calls the checkpoint saved and then leaves it in one domain (promise 1).
# Needs cgroup v1 and a loop device. CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
build grows-anyway.c grows
limit 1G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
grow 0 1 350 450
lived; head -n 1 "$T/job"; grep "gave the job" "$T/n0.log"
! grep -qx saved "$T/job" || holds list "not j[0]['bundles_short']"

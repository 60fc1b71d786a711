#!/bin/bash
# A node has 1.5 GiB. Its disk and its neighbor's are sound, but write only 17.5 MB/s. Its rank saves 250 MiB, and then takes 1,150 MiB more, which fits.
# Wrong: the agent's buffer is one of the checkpoint's two domains. The hand-over is slower than the rank, and the kernel kills the rank.
# Right (promises 7 and 1): the rank lives, and the checkpoint is in two domains. Needs cgroup v1 and loop devices.
# CONTROL=1: the disks are not slowed.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
flags=(--drain-rate 100KB/s --restore-wait 2s)
limit 1536M; disk n0; disk n3
agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"; agent n3 r0 A "${flags[@]}"; up 3
[ -n "$CONTROL" ] || { slow n0 17500000; slow n3 17500000; }
grow 0 1 250 1150 0
lived
op list; holds list "not j[0]['bundles_short']"

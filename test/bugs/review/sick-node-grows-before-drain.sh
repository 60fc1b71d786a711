#!/bin/bash
# shellcheck disable=SC2154 # lib.sh sets variables
# As known/sick-node-gets-rank-killed, with a store so slow that it cannot help. The rank grows whether or not the checkpoint has been saved.
# Wrong: the kernel kills the rank (promise 7), or the agent calls the checkpoint saved and then leaves it in one domain (promise 1).
# Needs cgroup v1 and a loop device. CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"; . "$here/confined.sh"
cc -O2 -o "$d/grows" "$here/../review/grows-anyway.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
limit 1G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
grow 0 1 350 450
lived; head -n 1 "$d/job"; grep "gave the job" "$d/n0.log"
! grep -qx saved "$d/job" || holds list "not j[0]['bundles_short']"

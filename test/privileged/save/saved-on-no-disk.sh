#!/bin/bash
# The job's node has a disk that is sound but slow, and 2 GiB of memory. Two spares in other racks are --diskless. The rank saves 200 MiB, and the power is cut.
# Wrong: the two diskless nodes stand in for the slow disk, so the checkpoint is called saved while no disk has it, and it is lost.
# Right (promise 1): the job's node is not diskless, so a saved checkpoint survives a power cut. Needs cgroup v1 and a loop device.
# CONTROL=1: the spares have disks.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
export KB=$((200 << 10))
flags=(--drain-rate 100KB/s --restore-wait 3s --nodes 3); spare=(--diskless); [ -z "$CONTROL" ] || spare=()
start() { agent n0 r0 "$1" "${flags[@]}"; confine "${pid[n0]}"; for n in 1 2; do agent "n$n" "r$n" "$1" "${flags[@]}" "${spare[@]}"; done; up 3; }
limit 2G; disk n0; start A; slow n0 20000000
launch first n0 1 "await$T/never"
within 120 said first "saved step 1" || no_setup "the save: $(cat "$T/first")"
stop n0 n1 n2; crash; speed n0 0
start B; play second n0; cat "$T/first" "$T/second"
[ "$(restored second)" = 1 ]

#!/bin/bash
# A job runs on three racks of six nodes, with no spare. One node loses the path to the leader's rack, and to no other.
# Wrong: the node is said to lose packets, and the lead stays where that node cannot reach it. The job stands still for as long as the cut lasts.
# Right (faults.md: a node that "cannot reach some domains" is sick; and without spares "the job keeps running there"): the job saves again within a minute.
# With CONTROL=1 the node's whole rack loses that path.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
printf 'node2 9\nnode8 10\n' >zones
job_on 6,6,6 0
home=$(leaders_rack) || no_setup "no leader"
rack=$((home == 0))
part "$home" $((9 + rack)); began=$SECONDS
! control || part "$home" "$rack"
saves 20 70 && right "the job had saved 20 more $((SECONDS - began)) s after the cut"
tell
wrong "one node of rack$rack has lost only rack$home, and the job has stood still since"

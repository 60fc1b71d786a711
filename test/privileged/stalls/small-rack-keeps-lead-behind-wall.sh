#!/bin/bash
# Racks of four, two and two nodes. The last has the spares, and so the lead. Connections between it and the rack of four fail, though datagrams pass.
# The middle rack reaches both, and the job needs no node of the last.
# Wrong: the soundings show no fault, so the lead stays with the spares. The four count as down, and the job stands still for as long as that lasts.
# Right (faults.md: a domain that "cannot reach some domains" is sick; and the lead moves away): the job saves again within a minute.
# With CONTROL=1 the datagrams are dropped too.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 4,2,2 2; await leader_is_idle
if control; then part 0 2; else drop "$(between 0 2)" "meta l4proto tcp"; fi
began=$SECONDS
saves 20 70 && right "the job had saved 20 more $((SECONDS - began)) s after the cut"
tell
wrong "the job's own six nodes reach each other and the store, but it has stood still since the cut"

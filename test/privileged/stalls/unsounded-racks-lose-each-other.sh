#!/bin/bash
# A job runs on ten racks of two nodes, with no spare. One rack loses the path to the leader's rack, and to no other.
# Each node sounds only a few peers, so some pairs of racks exchange no soundings. This is such a pair.
# Wrong: the cut is never diagnosed and the lead stays. The rack counts as down, and the job stands still for as long as the cut lasts.
# Right (faults.md: a domain that "cannot reach some domains" is sick; and the lead moves away): the job saves again within a minute.
# With CONTROL=1 the cut is between the leader's rack and one that it does sound.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 2,2,2,2,2,2,2,2,2,2 0
home=$(leaders_rack) || no_setup "no leader"
for rack in {0..9}; do ((rack == home)) || nft "add rule ip t in meta mark { $(between "$home" "$rack") } meta l4proto udp counter comment \"$rack\""; done
saves 10 60 || no_setup "the job stopped by itself"
by_soundings=($(nft list chain ip t in | sed -n 's/.*packets \([0-9]*\) .*"\(.*\)"/\1 \2/p' | sort -n | cut -d' ' -f2))
far=${by_soundings[0]}; ! control || far=${by_soundings[-1]}
part "$home" "$far"; began=$SECONDS
saves 20 70 && right "the job had saved 20 more $((SECONDS - began)) s after the cut"
tell
wrong "rack$far has lost only rack$home, and the job has stood still since"

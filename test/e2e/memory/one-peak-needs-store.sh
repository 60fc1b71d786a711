#!/bin/bash
# Four nodes in two equal racks have ample room. For four calls one rank's state is larger than its node's --disk, and those are skipped. Later the store is down.
# Wrong: the leader has concluded that "the other domains have no room", and for 12 hours saves only through the store. So nothing is saved, though every disk is nearly empty.
# Right (promise 1, and "The store is down"): with two domains that have room, saves go on.
# CONTROL=1: the state does not swell.
. "$(dirname "$0")/../../lib/lib.sh" agents
build swells.c rank
export PEAK=40 GOMAXPROCS=2; [ -z "$CONTROL" ] || PEAK=1
for n in a0 a1 b0 b1; do agent "$n" "${n:0:1}" A --disk 32MiB --nodes 4; done; up 4
launch out "a0 a1 b0 b1" "$T"
within 120 test -e "$T/ready" && within 120 said out "saved step 8" || no_setup "the saves after the peak: $(cat "$T/out")"
sleep 1; mv "$S" "$S.away"; touch "$T/go"
over() { said out "saved step \(9\|10\)" || said out "missed step 10"; }
within 60 over; grep '^rank 0' "$T/out" | cut -c1-200; grep -h -o 'the other domains have no room[^;]*' "$T"/*.log
said out "saved step \(9\|10\)"

#!/bin/bash
# shellcheck disable=SC2154,SC2317 # lib.sh sets variables, and `within` calls functions
# Four nodes in two equal racks have ample room. For four calls one rank's state is larger than its node's --disk, and those are skipped. Later the store is down.
# Wrong: the leader has concluded that "the other domains have no room", and for 12 hours saves only through the store. So nothing is saved, though every disk is nearly empty.
# Right (promise 1, and "The store is down"): with two domains that have room, saves go on.
# CONTROL=1: the state does not swell.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
cc -O2 -o "$d/rank" "$here/../review/swells.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
export PEAK=40 GOMAXPROCS=2; [ -z "$CONTROL" ] || PEAK=1
for n in a0 a1 b0 b1; do agent "$n" "${n:0:1}" A --disk 32MiB --nodes 4; done; up 4
launch out "a0 a1 b0 b1" "$d"
within 60 test -e "$d/ready" && within 10 said out "saved step 8" || nope "the saves after the peak: $(cat "$d/out")"
sleep 1; mv "$store" "$store.away"; touch "$d/go"
over() { said out "saved step \(9\|10\)" || said out "missed step 10"; }
within 60 over; grep '^rank 0' "$d/out" | cut -c1-200; grep -h -o 'the other domains have no room[^;]*' "$d"/*.log
said out "saved step \(9\|10\)"

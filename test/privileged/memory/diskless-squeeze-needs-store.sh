#!/bin/bash
# Four --diskless nodes are in two equal racks. For a few calls the job takes nearly all of one node's memory, and those are skipped. It frees that, and later the store is down.
# Wrong: the leader has concluded that "the other domains have no room", and for 12 hours saves only through the store. So nothing is saved, though there is ample room.
# Right (promise 1, and "The store is down"): with two domains that have room, saves go on. Needs cgroup v1.
# CONTROL=1: the job takes no more memory.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
export KB=$((48 << 10)) TRY=10 GOMAXPROCS=2
limit 1G
for n in a0 a1 b0 b1; do agent "$n" "${n:0:1}" A --diskless --nodes 4; [ "$n" != a0 ] || confine "${pid[a0]}"; done; up 4
launch out "a0 a1 b0 b1" "touch$T/1" "await$T/full" t2 sleep1 t3 sleep1 t4 sleep1 t5 sleep1 t6 "touch$T/2" "await$T/free" t10 sleep1 12 durable "touch$T/3" "await$T/down" t20 t21
within 120 test -e "$T/1" || no_setup "the start: $(cat "$T/out")"
(confine "$BASHPID"; exec python3 - "$T" "$([ -z "$CONTROL" ] && echo 900 || echo 1)") <<'END' &
import os, sys, time
taken = []
for _ in range(int(sys.argv[2])):
    taken.append(b"x" * (1 << 20)); time.sleep(0.003)
open(sys.argv[1] + "/full", "w")
while not os.path.exists(sys.argv[1] + "/2"): time.sleep(0.05)
END
wait $! || no_setup "the memory could not be taken"
sleep 3; touch "$T/free"
within 120 said out "durable step 12" || no_setup "the saves after the memory was freed: $(cat "$T/out")"
sleep 1; mv "$S" "$S.away"; touch "$T/down"
over() { said out "saved step 2[01]" || said out "missed t21"; }
within 60 over; grep '^rank 0' "$T/out" | cut -c1-200; grep -h -o 'the other domains have no room[^;]*' "$T"/*.log
said out "saved step 2[01]"

#!/bin/bash
# Step 20 is saved, and both nodes that hold one of its shards restart. The job resumes from step 10 meanwhile, and saves step 11.
# The two nodes return with their disks, while step 20 is still among the last --keep 5.
# Wrong: the leader has marked step 20 lost and deletes every copy of it, also those on the returning nodes.
# Right (recovery.md: "`kedge rollback` can still take it while it is kept"; promises 8 and 11): a rollback to step 20 works.
# With CONTROL=1 the nodes return just before step 11 is saved. Step 20 is passed over all the same.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
flags=(--keep 5 --restore-wait 3s --drain-rate 200KB/s)
start() { agent "$1" "r${1#n}" A "${flags[@]}"; }
for i in 0 1 2 3 4 5; do start "n$i"; done; up 6
play first "n0 n1 n2 n3" 10 durable 20 || no_setup "the first run: $(cat "$T/first")"
id=$(saved_id first 20)
away=()
for n in n0 $(ask status "[n for n in j['nodes'] if n['hello']['name'] == 'n0'][0]['partners'][0]"); do away+=("$n"); done
stop "${away[@]}"
rest=("${!pid[@]}"); up 4
launch second "${rest[*]}" "await$T/go" 11
within 120 said second restored || no_setup "the second run: $(cat "$T/second")"
[ "$(restored second)" = 10 ] || no_setup "step 20 was still in reach"
back() { for n in "${away[@]}"; do start "$n"; done; up 6; }
[ -z "$CONTROL" ] || back
touch "$T/go"; ended || no_setup "the second run: $(cat "$T/second")"
[ -n "$CONTROL" ] || back
op verify --timeout 110s; op list
op rollback "$id" --timeout 110s || wrong "every disk is back, and step 20 cannot be taken"
play third "n0 n1 n2 n3"
[ "$(restored third)" = 20 ] || { cat "$T/third"; exit 1; }

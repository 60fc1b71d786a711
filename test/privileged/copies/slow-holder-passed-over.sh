#!/bin/bash
# Step 10 is durable, and step 20 is saved on two nodes. One of them dies. The other is alive and has its session with the leader, but its link
# for copies is down for 12 times --restore-wait. The job is launched until it resumes.
# Wrong: the first launch fails, and a later one passes step 20 over, long before the 20 times that a living holder is to get.
# Right (promises 1 and 4): the job resumes from step 20.
# With CONTROL=1 the link is down for half of --restore-wait.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
nodes="n0 n1 n2 n3 n4"
start() { for n in $nodes; do agent "$n" "r$n" "$@" --nodes 5 --restore-wait 6s; done; up 5; }
start A
play first n0 10 durable && op clean || no_setup "$(cat first)"
stop $nodes; start B --drain-rate 1KB/s
play first n0 20 || no_setup "$(cat first)"
holder=$(find n[1-4] -name '*.bundle' | cut -d/ -f1 | sort -u); [ ${#holder} = 2 ] || no_setup "the holders are $holder"
port=$(ask status "*[n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['name'] == '$holder']")
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in th dport $port drop" || no_setup "nft"
stop n0; began=$SECONDS outage=72; ! control || outage=3
(sleep $outage; nft delete table inet t) &
within 110 play second n$((${holder#n} % 4 + 1)) || no_setup "$(cat second)"
cat second
[ "$(restored second)" = 20 ] || wrong "after $((SECONDS - began)) s of the 120 that a living holder gets, the job resumed from step $(restored second)"
right "the job resumed from step 20"

#!/bin/bash
# Six nodes of one rack run the job, and two spares are in a second rack. Kedge gives idle nodes the votes, so the spares have two of the three, and the lead.
# The spares' rack is cut off from the other, and both still reach the store.
# Wrong: the two spares keep the lease, so the six working nodes never form a cluster, and the job saves nothing while the cut lasts.
# Right (promise 0; "Most of the voters are lost: the agents form a new cluster"): the job saves again within a minute.
# With CONTROL=1 the spares die instead.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
ip link set lo up || no_setup "no network namespace"
nodes=$((${WORKERS:=6} + 2)); workers=$(seq -f w%g 0 $((WORKERS - 1)))
for w in $workers; do agent $w work A --nodes $nodes; done
as=(setpriv --regid 7001 --clear-groups); for i in 0 1; do agent s$i spare A --nodes $nodes; done; as=() # the firewall knows their packets by the group
up $nodes; export KB=64
launch said "$workers" 10 durable touch$T/ready await$T/go 20
within 120 test -e $T/ready || no_setup "no first checkpoint"
spares_lead() { [ "$(ask status "j['leader'][0], sum(n.get('voter', False) and n['hello']['domain'] == 'spare' for n in j['nodes'])")" = "s 2" ]; }
within 120 spares_lead || no_setup "the spares did not get the votes"
sleep 2; ports() { ask status "','.join(n['hello'][a].split(':')[-1] for n in j['nodes'] if n['hello']['domain'] == '$1' for a in ('control_address', 'data_address'))"; }
work=$(ports work) spare=$(ports spare)
if [ -n "$CONTROL" ]; then stop s0 s1; else
    nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add chain inet t out { type filter hook output priority 0; }
         add rule inet t out meta skgid 7001 meta mark set 1
         add rule inet t in meta mark 1 tcp dport { $work } drop; add rule inet t in meta mark != 1 tcp dport { $spare } tcp flags != rst drop" || no_setup "nft"
fi
sleep 2; began=$SECONDS; touch $T/go; ended; rc=$?
grep '^rank 0' $T/said; op status --timeout 5s | head -5
echo "with the spares' rack gone, step 20 was $([ $rc = 0 ] || echo "not ")saved after $((SECONDS - began)) s"
((rc == 0 && SECONDS - began <= 60)) || exit 1

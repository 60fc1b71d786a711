#!/bin/bash
# Four nodes in four racks. Between two runs, the network splits them in halves for good, and both halves reach the store. One half has
# the leader and a second voter. The job is launched again on the other half, which has all of its data.
# Wrong: the idle half keeps the lease, since it has not seen ranks on the nodes that it lost. The new run waits for ever.
# Right (promises.md: "Most of the voters are lost. The agents form a new cluster through the store, once half of the nodes have joined it"): the job saves.
# CONTROL=1: the idle half is killed as well as cut off.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
new_store
for i in 0 1 2 3; do # each agent gets a group, by which the firewall knows its packets
    setpriv --regid "700$i" --clear-groups "$K" agent --store "$S" --name "n$i" --domain "r$i" --allocation A --nodes 4 --restore-wait 2s \
        --dir "$T/n$i" --socket "$T/n$i.sock" --listen 127.0.0.1:0 >"$T/n$i.log" 2>&1 &
    pid[n$i]=$!
done
up 4
within 120 holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 3" || no_setup "no three voters: $(op status --json)"
read -r a b c e < <(ask status "*[n['hello']['name'] for n in sorted(j['nodes'], key=lambda n: (n['hello']['name'] != j['leader'], not n.get('voter')))]")
play first "$c $e" 1 durable || no_setup "the first save: $(cat "$T/first")"
within 120 holds status "not j['run']['connected']" || no_setup "the run has not ended"
[ "$(ask status "j['leader']")" = "$a" ] || no_setup "the leader has moved"
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
     add rule inet t out meta skgid { 700${a#n}, 700${b#n} } ct mark set ct mark or 1
     add rule inet t out meta skgid { 700${c#n}, 700${e#n} } ct mark set ct mark or 2
     add rule inet t out ct mark 3 drop" || no_setup nft
[ -z "$CONTROL" ] || stop "$a" "$b"
launch second "$c $e" 2; began=$SECONDS
within 30 said second "saved step 2" && right "saved after $((SECONDS - began)) s"
cat "$T/second"; op status --timeout 3s; tail -n 4 "$T/$c.log"
wrong "the job, whole in two racks and with half of the nodes, has not even restored since the cut"

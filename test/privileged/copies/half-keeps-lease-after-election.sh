#!/bin/bash
# Four nodes are cut into two pairs, and all still reach the store. The job lies whole on the leader's pair. The other has two voters, and elects a leader.
# Wrong: that one has never seen the ranks, and keeps the lease. Nothing is saved while the cut lasts.
# Right: it gives way, and the job saves.
# With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
new_store
for i in 0 1 2 3; do # each agent gets a group, by which the firewall knows its packets
    setpriv --regid "700$i" --clear-groups "$K" agent --store "$S" --name "n$i" --domain "r$i" --allocation A --nodes 4 \
        --dir "$T/n$i" --socket "$T/n$i.sock" --listen 127.0.0.1:0 >"$T/n$i.log" 2>&1 &
    pid[n$i]=$!
done
up 4
await holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 3"
read -r a b c e < <(ask status "*[n['hello']['name'] for n in sorted(j['nodes'], key=lambda n: (n['hello']['name'] != j['leader'], not n.get('voter')))]")
launch first "$a $e" 1 awaitgo 2
await said first "saved step 1"
control || nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
     add rule inet t out meta skgid { 700${a#n}, 700${e#n} } ct mark set ct mark or 1
     add rule inet t out meta skgid { 700${c#n}, 700${b#n} } ct mark set ct mark or 2
     add rule inet t out ct mark 3 drop" || no_setup nft
touch go
within 90 said first "saved step 2" || wrong "the job, whole in two racks and with half of the nodes, has not saved since the cut"
right "the job has saved"

#!/bin/bash
# Four nodes in four racks run a job of four ranks. The network splits them in halves for good, and both halves reach the store. The ranks
# on the leader's half are killed. The other two cannot be reached, and hang, as in an MPI call. A little later the job is launched again on the leader's half.
# Wrong: the far half has claimed the store for its half of a dead run, and keeps the lease for good. The new run never restores.
# Right (promises.md: "Killing, pausing, cutting off ... may cost time"; "The agents form a new cluster through the store, once half of the nodes have joined it"): it saves.
# CONTROL=1: the far half's ranks are killed too.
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
launch first "$a $b $c $e" 1 durable "await$T/never"
within 120 said first "durable step 1" || no_setup "the first save: $(cat "$T/first")"
[ "$(ask status "j['leader']")" = "$a" ] || no_setup "the leader has moved"
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
     add rule inet t out meta skgid { 700${a#n}, 700${b#n} } ct mark set ct mark or 1
     add rule inet t out meta skgid { 700${c#n}, 700${e#n} } ct mark set ct mark or 2
     add rule inet t out ct mark 3 drop" || no_setup nft
[ -n "$CONTROL" ] || job=("${job[@]:0:2}")
crash
within 12 grep -qs leading "$T/$c.log" "$T/$e.log" # if they claim at all
launch second "$a $b $a $b" 2; began=$SECONDS
within 20 said second "saved step 2" && right "saved after $((SECONDS - began)) s"
cat "$T/second"; op status --timeout 3s
wrong "the job, whole in two racks and with half of the nodes, has not even restored since the cut"

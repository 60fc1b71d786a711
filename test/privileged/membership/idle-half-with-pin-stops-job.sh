#!/bin/bash
# Four nodes in four racks have a pin that cannot be drained, since the store takes no more checkpoints. Its log and lease can still be written.
# The network splits the nodes in halves for good. One half has the leader and no rank. The other has the whole job. Each has all of the pin.
# Wrong: the idle half keeps the lease for a drain that fails, and the job's half saves nothing more.
# Right (faults.md: saves go on while the store is down, and half of the nodes form a new cluster): the job saves.
# With CONTROL=1 the checkpoint is not pinned.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
new_store; store_made=1
for i in 0 1 2 3; do as=(setpriv --regid "700$i" --clear-groups); agent n$i r$i A --nodes 4 --copies 3 --restore-wait 5s; done; as=()
up 4
await holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 3"
read -r a b c e < <(ask status "*[n['hello']['name'] for n in sorted(j['nodes'], key=lambda n: (n['hello']['name'] != j['leader'], not n.get('voter')))]")
pin=p; ! control || pin=
launch first "$c $e" 1 durable awaitfull ${pin}2 awaitcut 3
await said first "durable step 1"
first_at_exit 'chattr -i "$S/checkpoints"'
chattr +i "$S/checkpoints" || no_setup "no chattr"
touch full
await said first "saved step 2"
await grep -q '^rank 1 saved step 2' first
[ "$(ask status "j['leader']")" = "$a" ] || no_setup "the leader has moved"
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
     add rule inet t out meta skgid { 700${a#n}, 700${b#n} } ct mark set ct mark or 1
     add rule inet t out meta skgid { 700${c#n}, 700${e#n} } ct mark set ct mark or 2
     add rule inet t out ct mark 3 drop" || no_setup nft
touch cut; began=$SECONDS
within 60 said first "saved step 3" && right "saved after $((SECONDS - began)) s"
cat first; op status --timeout 3s
wrong "the job, whole in two racks and with half of the nodes, has saved nothing since the cut"

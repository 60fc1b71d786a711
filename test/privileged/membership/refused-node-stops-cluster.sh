#!/bin/bash
# Six nodes in three racks. ONE idle node is cut off from the others by a firewall that rejects with a TCP reset; it still has the store.
# Wrong: it takes "connection refused" for the voters' death and claims a new epoch, though the lease beats. The others claim it back, and so on
# without end. The job, whose nodes are all healthy and connected, stops saving.
# Right (promises.md: cutting off a node "may cost time"): the five go on saving.
# With CONTROL=1 the firewall drops the packets instead.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
ip link set lo up || no_setup "ip"
unshare --net sleep 600 & far=$!; await grep -qx sleep /proc/$far/comm
ip link add v0 type veth peer name v1 netns $far && ip addr add 10.9.0.1/24 dev v0 && ip link set v0 up || no_setup "veth"
there() { nsenter --net -t $far "$@"; }
there sh -c 'ip link set lo up; ip addr add 10.9.0.2/24 dev v1; ip link set v1 up' || no_setup "ip"
for i in 0 1 2 3 4; do agent n$i r$((i % 3)) A --nodes 6 --listen 10.9.0.1:0; done; up 5
as=(nsenter --net -t $far); agent n5 r2 A --nodes 6 --listen 10.9.0.2:0; as=(); up 6
TRY=20 launch out "n0 n1" 1 durable sleep2 touch$T/ready await$T/go sleep3 $(for s in $(seq 2 11); do echo t$s sleep1; done)
within 120 test -e $T/ready || no_setup "no first checkpoint"
verdict=$([ -n "$CONTROL" ] && echo drop || echo reject with tcp reset)
for wall in "" there; do
    $wall nft "add table inet w; add chain inet w in { type filter hook input priority 0; }; add rule inet w in iifname \"v*\" meta l4proto tcp tcp flags & rst == 0 $verdict" || no_setup "nft"
done
touch $T/go; within 120 eval '! kill -0 ${job[0]} 2>/dev/null'
grep '^rank 0' $T/out | cut -c1-200
saves=$(($(grep -c '^rank 0 saved' $T/out) - 1)) epochs=$(ls $S/lease | grep -cx '[0-9]*')
echo "with one idle node cut off, $saves of 10 checkpoints were saved within a minute, and the store went through $epochs epochs"
[ $saves -ge 8 ] || exit 1

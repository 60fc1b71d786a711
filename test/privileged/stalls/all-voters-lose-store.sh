#!/bin/bash
# 18 nodes in six racks. The five voters lose their mounts of the store, and the other 13 nodes, which have the ranks, keep theirs. The job then pins a checkpoint.
# Wrong: only a voter can be handed the lead, and no seat moves for this. Nothing becomes durable while the fault lasts.
# Right (promises 2 and 13; the store is not down): a node that has the store takes over, and `kedge drain --wait` succeeds.
# With CONTROL=1 one voter keeps its mount.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64 GOMAXPROCS=2
mkdir "$T/fs"; S=$T/fs/store
as=(unshare --mount --propagation private)
for i in {0..17}; do agent "n$i" "r$((i / 3))" A --nodes 18; done
as=(); up 18
await holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 5"
launch out "$(ask status "*[n['hello']['name'] for n in j['nodes'] if not n.get('voter')]")" 10 durable "await$T/go" p20
await said out "durable step 10"
voters=($(ask status "*sorted((n['hello']['name'] for n in j['nodes'] if n.get('voter')), key=lambda name: name != j['leader'])"))
! control || unset 'voters[4]'
for n in "${voters[@]}"; do nsenter --mount -t "${pid[$n]}" mount -t tmpfs none "$T/fs" || no_setup "mount"; done
touch "$T/go"; ended || no_setup "no save: $(tail -3 "$T/out")"
op drain --wait --timeout 75s && right "the pin is durable"
op status | head -8
wrong "13 of 18 nodes have the store, but the pin has not reached it in 75 s"

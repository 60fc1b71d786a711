#!/bin/bash
# 18 nodes in six racks. Two nodes that hold each other's copies lose their mounts of the store. The leader and 15 other nodes keep theirs. The job then pins a checkpoint.
# Wrong: only a holder is ever asked to drain a bundle, and the partners do not change. Nothing becomes durable while the fault lasts, and neither node is called sick.
# Right (promise 13; the store is not down): another node writes those bundles, and `kedge drain --wait` succeeds.
# With CONTROL=1 the two nodes are not partners.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64 GOMAXPROCS=2
mkdir "$T/fs"; S=$T/fs/store
as=(unshare --mount --propagation private)
for i in {10..27}; do agent "n$i" "r$(((i - 10) / 3))" A --nodes 18; done
as=(); up 18
launch out "$(echo n{10..27})" 8 9 10 durable "await$T/go" p20
await said out "durable step 10"
await holds status "not any(c['bundles_unsynced'] for c in j['checkpoints'])"
leader=$(ask status "j['leader']")
# Each line has the holders of one bundle.
victims=($(find n?? -name '*.bundle' | awk -F/ '{ b = substr($NF, 1, 16); holders[b] = holders[b] " " $1 } END { for (b in holders) print holders[b] }' |
  grep -vw "$leader" | sort | uniq -c | sort -rn | awk 'NF == 3 { print $2, $3 }'))
((${#victims[@]} >= 4)) || no_setup "no pairs of holders"
! control || victims[1]=${victims[2]}
for n in "${victims[@]:0:2}"; do nsenter --mount -t "${pid[$n]}" mount -t tmpfs none "$T/fs" || no_setup "mount"; done
touch "$T/go"; ended || no_setup "no save: $(tail -3 "$T/out")"
op drain --wait --timeout 60s && right "the pin is durable"
op status
wrong "only ${victims[0]} and ${victims[1]} of 18 nodes lack the store, but the pin has not reached it in 60 s"

#!/bin/bash
# Eight nodes lie 6 + 2 in two racks, as a scheduler may well deal them out. Each has 4 MiB of state, and a --disk of 9 times that,
# where memory.md and `kedge doctor` say that 8 times is enough. The store is healthy and idle.
# Wrong: the small rack's nodes take three partners' copies each, and are full after two checkpoints. Both of those are durable, yet
# nothing is ever dropped, and the store is not used as the second domain. Every later checkpoint is skipped, for the rest of the job.
# (With RACKS="9 1", not even the first is saved. With RACKS="8", one domain, all are.)
# Right (memory.md's table and promise 7): the job goes on saving.
# With CONTROL=1 the racks are 4 + 4.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4096 TRY=8
racks=${RACKS:-6 2}; [ -z "$CONTROL" ] || racks="4 4"
n=0; r=0; names=; total=$((${racks// /+}))
for size in $racks; do
    for _ in $(seq $size); do agent n$n r$r A --nodes $total --disk 36MiB; names+=" n$((n++))"; done; r=$((r + 1))
done
up $total
play out "$names" $(for s in $(seq 10); do echo t$s sleep1.5; done)
grep -q '^rank 0 restored' $T/out || no_setup "the job did not start: $(head -3 $T/out)"
op list; grep '^rank 0 missed' $T/out | tail -1
saved=$(sed -n 's/^rank 0 saved step \([0-9]*\).*/\1/p' $T/out | xargs)
echo "with racks of $racks nodes and disks of 9 times the state, the steps saved out of 1 to 10 were: ${saved:-none}"
[ "${saved##* }" -ge 7 ] 2>/dev/null || exit 1

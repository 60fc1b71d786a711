#!/bin/bash
# Nine nodes in one rack and one in another, each with a rank and the --disk that agents ask for. The lone node cannot hold the others' copies.
# Its rank makes each checkpoint call 0.4 s after the others, so their copies have filled its disk by then. There is no fault.
# Wrong: nothing is ever saved. Each call is skipped for "disk", and the leader turns to the store only after a skip for "partner".
#   With KEDGE_REQUIRED the first call waits until its deadline, and so does each later one.
# Right (promise 1: if "the other domains have no room, a checkpoint is saved once it is durable"; operate.md, "as when nearly all of the
#   nodes are in one rack, the run saves through the store"): one of 15 checkpoints is saved.
# With CONTROL=1 it is the nine that are late.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024 TRY=20 GOMAXPROCS=2
nodes=(a0 a1 a2 a3 a4 a5 a6 a7 a8 b0)
for n in "${nodes[@]}"; do agent "$n" "${n:0:1}" A --disk 9MiB --nodes 10; done; up 10
late=b; [ -z "$CONTROL" ] || late=a
for i in "${!nodes[@]}"; do
    words=()
    for step in {1..15}; do
        words+=("await$T/go$step"); [ "${nodes[i]:0:1}" != $late ] || words+=(sleep0.4)
        words+=("t$step")
    done
    KEDGE_STORE=$S KEDGE_RUN=one KEDGE_RANK=$i KEDGE_SIZE=10 KEDGE_SOCKET=$T/${nodes[i]}.sock "$T/rank" "${words[@]}" >>"$T/out" 2>&1 &
done
told() { [ "$(grep -c " \(saved step $1 \|missed t$1:\)" "$T/out")" = 10 ]; }
for step in {1..15}; do
    sleep 0.5; touch "$T/go$step"
    within 120 told "$step" || no_setup "step $step has no outcome: $(cat "$T/out")"
    said out saved && exit 0
done
grep '^rank 0' "$T/out" | cut -c1-200; exit 1

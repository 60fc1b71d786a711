#!/bin/bash
# The rule keeps every tenth step, and the store is slow, so steps 10, 20 and 30 are saved and wait on the nodes for it.
# Then an idle spare joins whose disk has little room. It holds no copy of them, and no checkpoint is skipped.
# Wrong: the leader at once deletes the waiting checkpoints from all nodes, and `kedge drain --wait` exits with 0 without them.
# Right (promises 7 and 8; operate.md, "up to eight that the rule wants wait on the nodes"): all three reach the store.
# With CONTROL=1 the spare's disk is as large as the others'.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=512
flags=(--keep-durable '2,10steps:5' --drain-rate 300KB/s)
for i in 0 1; do agent "n$i" "r$i" A "${flags[@]}"; done; up 2
launch first "n0 n1" 1 10 11 20 21 30 31 32 33 "await$T/go"
within 120 said first "saved step 33" || no_setup "the run: $(cat "$T/first")"
small=(--disk 4MiB); [ -z "$CONTROL" ] || small=()
agent spare r1 A "${flags[@]}" "${small[@]}"
waiting=$(ask list "[c['step'] for c in j if c['step'] % 10 == 0 and c['state'] == 'saved']")
up 3
echo "saved and waiting for the store before the spare joined: $waiting"
[[ $waiting = *30* ]] || no_setup "the store was not slow enough"
touch "$T/go"; ended || no_setup "the run: $(cat "$T/first")"
op drain --wait --timeout 110s || no_setup "the drain"
op list
holds list "{10, 20, 30} <= {c['step'] for c in j if c['state'] == 'durable'}" && exit 0
wrong "checkpoints that the rule names were deleted"

#!/bin/bash
# The rule keeps every tenth step. The state is 16 MiB a node and packs well, and each disk has 9 states, where the manual asks for 8.
# The store is a little slower than the job, so two or three of the rule's checkpoints would have to wait on the nodes.
# Wrong: the leader reckons their room from the unpacked size. It deletes each for want of room, while the disks are 2% full.
# Right (promises 7 and 8; operate.md; "up to eight checkpoints that the rule wants wait on the nodes; as room allows"): all reach the store.
# With CONTROL=1 the disks have no cap.
. "$(dirname "$0")/../../lib/lib.sh" agents
build zeros.c
cap=(--disk 144MiB); ! control || cap=()
for i in 0 1; do agent n$i r$i A --nodes 2 "${cap[@]}" --keep-durable 2,10steps:10 --drain-rate 500KB/s; done; up 2
as_rank 0 2 first ./model 35 & other=$!
as_rank 1 2 first ./model 35 && wait $other || no_setup "the run"
used=$(ask status "max(100 * n['usage']['disk_used'] // n['usage']['disk_cap'] for n in j['nodes'])")
op drain --wait --timeout 100s || no_setup "the drain"
op list
holds list "{10, 20, 30} <= {c['step'] for c in j if c['state'] == 'durable'}" && right "the store has steps 10, 20 and 30"
wrong "of the saved steps 10, 20 and 30, some were deleted for room with the disks $used% full; the store has $(steps durable)"

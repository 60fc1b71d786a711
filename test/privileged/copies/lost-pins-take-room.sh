#!/bin/bash
# Four pins had not reached the store when their two nodes were lost, and are listed as lost. No node has a byte of them. The rule keeps every
# tenth step, the store is slow, and the disks have room for all that waits.
# Wrong: each lost pin counts as a checkpoint's worth of room, so saved checkpoints that the rule names are deleted because "the nodes have no room".
# Right (promises 7 and 8): steps 10 to 50 all reach the store.
# With CONTROL=1 the operator has unpinned the lost ones.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048
nodes="n0 n1 n2 n3 n4"
start() { for n in $nodes; do agent "$n" "r$n" "$@" --nodes 5 --restore-wait 2s --disk 36MiB --keep-durable 2,10steps:20; done; up 5; }
start A
play first n0 1 durable && op clean || no_setup "$(cat first)"
stop $nodes; start B --drain-rate 1KB/s
play first n0 p2 p3 p4 p5 || no_setup "$(cat first)"
stop $nodes
rm -r $(find $nodes -name '*.bundle' | cut -d/ -f1 | sort -u)
start C --drain-rate 1KB/s
await holds list "sum(c['pinned'] and c['state'] == 'lost' for c in j) == 4"
! control || for step in 2 3 4 5; do op unpin "$(saved_id first $step)" || no_setup "no unpin"; done
play second n0 10 20 30 40 50 51 52 || no_setup "$(cat second)"
op list; op events | grep keep; used=$(du -sm n0 | cut -f1)
stop $nodes; start D
op drain --wait --timeout 60s
within 20 holds list "{10, 20, 30, 40, 50} <= {c['step'] for c in j if c['state'] == 'durable'}" ||
  wrong "the store has only steps $(steps durable); the others were deleted for room, with $used of 36 MiB in use"
right "the store has steps $(steps durable)"

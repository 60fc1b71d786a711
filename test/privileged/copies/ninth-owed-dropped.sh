#!/bin/bash
# The rule keeps every tenth step, and the store lags by 14 checkpoints of 1 MiB. The nodes' disks have gigabytes free. There is no fault.
# Wrong: once more than eight wait, the oldest saved ones are deleted, as "the nodes have no room". No call is skipped, and `drain --wait` gives 0.
# Right: each checkpoint that was reported saved, and that the rule names, reaches the store. A new call may be skipped instead.
# With CONTROL=1 the store lags by 9.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --keep-durable 2,10steps:50; done; up 2; }
last=140; ! control || last=90
start A --drain-rate 1KB/s
TRY=5 KEDGE_REQUIRED_TIMEOUT=5 play first "n0 n1" $(seq -f r%g 10 10 $last) || no_setup "$(cat first)"
saved=$(sed -n 's/^rank 0 saved step \([0-9]*\).*/\1,/p' first | xargs)
op events | grep keep
stop n0 n1; start B
op drain --wait --timeout 100s || no_setup "the drain"
gone=$(ask list "*sorted({$saved} - {c['step'] for c in j if c['state'] != 'lost'})")
[ -z "$gone" ] || wrong "steps $gone were saved, and the rule names them, but they were deleted with $(df -h --output=avail . | tail -n 1 | xargs) free"
right "all are kept"

#!/bin/bash
# Racks of 3, 4, 5 and 2 nodes. The first cannot reach the second and the third, and is called sick. The last then loses a fifth of its packets.
# Wrong: each fault hides the other. The last is never blamed, and the first is called well again.
# Right (faults.md): both are called sick. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 3,4,5,2 2; await leader_is_idle
is_blamed() { grep -rqs --include='*log' "$1" k || ! sleep 0.5; }
control || { part 0 1; part 0 2; await is_blamed 'rack0 is cut off'; }
lose 3 20
within 115 is_blamed 'rack3 loses packets' && right "the lossy rack was blamed"
tell
wrong "the lossy rack was never blamed"

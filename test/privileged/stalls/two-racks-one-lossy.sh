#!/bin/bash
# Racks of 4 and 14 nodes. Four nodes of the larger are spares. The smaller loses 20% of its packets, and the store is healthy.
# Wrong: neither rack is blamed, the job is not moved, and the store does not stand in. Hardly anything is saved while that lasts.
# Right: the job gets back to a fair pace, as it does if the same rack loses all of its packets.
# With CONTROL=1 it loses all of them.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
KB=512 job_on 4,14 4
if control; then lose 0 100; else lose 0 20; fi
began=$SECONDS first=$(newest_saved)
saves 40 90 && right "40 more were saved in $((SECONDS - began)) s"
tell
wrong "only $(($(newest_saved) - first)) checkpoints were saved in 90 s, where about 250 are usual"

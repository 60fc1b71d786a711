#!/bin/bash
# Racks of 14, 1, 1 and 1 nodes, and the last two nodes are spares. One working node of the large rack loses 15% of its packets.
# A node takes eight peers at most, all in other racks, so a part of the large rack has no soundings at all.
# Wrong: the node is never called sick, so it is not replaced, and every checkpoint waits for it.
# Right (faults.md: a node that "loses packets" is sick; and is replaced): a spare takes its rank within a minute.
# With CONTROL=1 the lossy node is one of that rack which is sounded.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
victim=node9; ! control || victim=node1
echo "$victim 9" >"$T/zones"
KB=256 job_on 14,1,1,1 2
lose 9 15; began=$SECONDS first=$(newest_saved)
moved() { holds status "sum(n['connected'] for n in j['nodes'] if n['up'] and n['hello']['name'] != '$victim') == 15" || ! sleep 1; }
within 60 moved && saves 3 60 && right "$victim was replaced within $((SECONDS - began)) s"
tell
wrong "$victim keeps its rank beside two healthy spares, and $(($(newest_saved) - first)) checkpoints were saved in 60 s, where about 170 are usual"

#!/bin/bash
# Takes about 30 s.
# Uneven diskless nodes have 2.65 times the largest state free, and the store is too slow to help. The job crashes, then loses a node, and then a rack.
# Right: each restore gives the newest checkpoint, repairs find room, calls after a repair are saved, and no agent exceeds 2.65 states.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265
repaired() { within 200 two_copies || wrong "no repair: $(op list)"; }
nodes "a0 a1 b0 c0 c1 d0 d1" --drain-rate 100kB/s
start 0 a0:100 a1:25 b0:90 c0:50
for step in 1 2 3; do must call $step; done
unlisted_drain || wrong "step 1 is still listed: $(op list)"
start 3 a0:100 a1:25 b0:90 c0:50
must call 4

lose b0; up 6
start 4 a0:100 a1:25 c1:90 c0:50
within 120 holds status "int(j['drain']['id']) == $(id_of 4)" || wrong "the drain did not start again with the newest: $(op status)"
repaired

lose a0 a1; up 4
start 4 d0:100 d1:25 c1:90 c0:50
repaired
for step in 5 6 7; do must call $step; done
stayed_within
right "every restore had the newest checkpoint"

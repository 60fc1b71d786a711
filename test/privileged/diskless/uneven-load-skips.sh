#!/bin/bash
# Takes about 15 s.
# Two large diskless nodes in one rack, and three small ones in the other with as much state, have the same memory, which leaves the large ones 2.65 states free. So one large node takes two copies, while its partner has room to spare.
# Wrong: it keeps the one copy of its bundle in the drain too, and so skips calls until the drain ends.
# Right: the partner keeps that copy, and no call is skipped.
. "$(dirname "$0")/../../lib/lib.sh"
MIB=256
. "$HERE/nodes.sh.inc"
FREE=1000 # so only the limit that they share with the ranks binds the agents
nodes "a0 a1 b0 b1 b2" --drain-rate 100kB/s
FREE=265
start 0 a{0,1}:100 b{0..2}:66
for n in b{0..2}; do limit "$n" 100; done
for step in 1 2 3 4; do must call $step; done
unlisted_drain && two_copies || wrong "the copies are not as they should be: $(op list)"
[ "$(op events | grep -c '"kind":"drain"')" = 1 ] || wrong "the drain began again"
! noted skipped || wrong "the status speaks of skips: $(op status)"
FREE=$((FREE + 100 - 66)) stayed_within # a small node may fill what its ranks leave, as with a slow partner's copy
((peak[a0] <= FREE && peak[a1] <= FREE)) || wrong "a large node took over $FREE: $(declare -p peak)"
right "no call was skipped"

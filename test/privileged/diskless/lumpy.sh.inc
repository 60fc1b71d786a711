# Two large nodes in one rack and three small ones in the other have 2.65 times the largest state free. So one large node takes two copies.
MIB=256
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 a1 b0 b1 b2" --drain-rate 100kB/s
layout=(a0:100 a1:100 b0:80 b1:80 b2:80)
start 0 "${layout[@]}"
for step in 1 2; do must call $step; done

#!/bin/bash
# A square of 3,000 cells a side is saved with a block for each row, and resumed with one for each column. A node has 35 MiB, and there is no fault.
# Wrong: the agent plans a move for each pair of blocks, all at once, and takes 2 GB.
# Right (promise 7): besides its buffers it takes at most 384 MiB and a quarter of the node's state. With CONTROL=1 the square has 300 cells a side.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy GOMAXPROCS=4
build reshard-plans-n-squared.c rank
side=3000; ! control || side=300
agent n0 r0 A --heartbeat 2s; agent n1 r1 A --heartbeat 2s; up 2
play first "n0 n0 n1 n1" $side save || no_setup "$(sort -u first)"
while awk '/RssAnon/ { print int($2 / 1024) }' "/proc/${pid[n0]}/status" "/proc/${pid[n1]}/status"; do sleep 0.05; done >samples &
play second "n0 n1" $side || wrong "$(sort -u second)"
peak=$(sort -n samples | tail -n 1)
((peak <= 392)) || wrong "an agent took $peak MiB besides its buffers, where promise 7 allows 392"
right "an agent took $peak MiB besides its buffers"

#!/bin/bash
# Takes about 15 s.
# Diskless nodes have 2.65 states free. Their newest checkpoint is durable, and then the store goes down and a node is lost.
# Wrong: the nodes, being near their limit, have given up their copies of it, so the restore fails.
# Right: the job resumes and saves on without the store.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 b0 c0"
start 0 a0:100 b0:97
for step in 1 2 3; do must call $step; done
must durable 3
mv "$S" "$S.away"
start 3 a0:100 b0:97
lose a0
start 3 c0:100 b0:97
try call 4; must call 5
stayed_within
right "the store was not needed"

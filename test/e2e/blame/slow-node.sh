#!/bin/bash
# One node keeps its rank off the processor for two thirds of the time.
# Right: a spare takes its place just after a save, and the shorter steps show that the node was at fault.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" ailing
touch slow.node2
begin -- ./model
expect 'evicting'
said 'evicting node2: it takes' || wrong "another node was evicted: $(story)"
expect 'lies? with node2'
finishes
said 'lies with node2: a step takes' || wrong "it was cleared"
right "the node was replaced"

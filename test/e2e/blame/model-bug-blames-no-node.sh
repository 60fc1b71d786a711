#!/bin/bash
# One rank of a model crashes wherever it runs. After the job has given up, the model is mended.
# Right: one node is tried and cleared, the job gives up as soon as it would with no spares, and the next run has its usual nodes.
. "$(dirname "$0")/../../lib/lib.sh" ailing
touch crash.rank2
begin -- ./model
ends 70
[ "$(launches)" = 3 ] || wrong "$(launches) launches"
[ "$(grep -c evicting log)" = 1 ] && said 'does not lie with node2' || wrong "node2 was not tried and cleared"
rm crash.rank2
begin -- ./model
expect 'saved step'
finishes
[ "$(last_nodes)" = "node0, node1, node2, node3" ] || wrong "the next run was on $(last_nodes)"
right "no node is blamed"

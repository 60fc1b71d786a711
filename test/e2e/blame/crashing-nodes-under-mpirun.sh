#!/bin/bash
# From the first launch on, one node kills its rank before kedge_open, and another in the first step.
# Right: both are replaced, for two relaunches each, though the job fails more than --max-failures times with no save.
. "$(dirname "$0")/../../lib/lib.sh" ailing
touch stillborn.node2 crash.node0
begin -- mpirun -n 8 ./model
expect 'saved step 10|gave up'
finishes
[ "$(launches)" -le 5 ] || wrong "$(launches) launches"
said 'lies with node0, node2' || wrong "the two were not blamed"
right "both were replaced"

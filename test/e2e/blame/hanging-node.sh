#!/bin/bash
# A node stops its rank at every launch, while its agent stays well.
# Right: a spare has its rank after two relaunches.
. "$(dirname "$0")/../../lib/lib.sh" ailing
begin -- ./model
expect 'saved step 10'
touch hang.node3
expect 'lies with node3|gave up'
finishes
said 'evicting node3: the job hung on its ranks' || wrong "it was not evicted for that"
[ "$(launches)" = 3 ] || wrong "$(launches) launches"
right "the node was replaced"

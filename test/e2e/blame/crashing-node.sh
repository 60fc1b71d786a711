#!/bin/bash
# A node crashes its rank at every launch, while its agent stays well. Then the same command runs again.
# Right: a spare has its rank after two relaunches, the status names the node, and the next `kedge run` does not use it.
. "$(dirname "$0")/../../lib/lib.sh" ailing
begin -- ./model
expect 'saved step 10'
touch crash.node1
expect 'lies with node1'
is_named() { "$K" status --store "$S" 2>&1 | grep -q 'node1.*evicted .* at fault: its ranks died first'; }
within 60 is_named || wrong "the status does not say why: $("$K" status --store "$S" 2>&1)"
finishes
[ "$(launches)" = 3 ] || wrong "$(launches) launches"

begin -- ./model
expect 'saved step'
finishes
said 'node1 was evicted .* ago, since its ranks died first' || wrong "the next run does not say why"
[ "$(launches)" = 1 ] || wrong "the next run took $(launches) launches"
right "the node was replaced, and remembered"

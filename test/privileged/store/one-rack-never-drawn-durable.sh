#!/bin/bash
# A job on one rack makes two checkpoints durable. Each is saved only once the store has it.
# Wrong: the timeline draws neither as durable.
# Right (K3): it draws both so, as `kedge list` calls them.
# With CONTROL=1 there are two racks.
. "$(dirname "$0")/../../lib/lib.sh" agents dashboard
for n in 0 1; do agent n$n "r${CONTROL:+$n}" A --nodes 2; done; up 2
play first "n0 n1" 1 durable 2 durable && [ "$(steps durable)" = "1 2" ] || no_setup "$(cat first)"
dashboard; load
[ "$(marks)" = 2 ] || wrong "$(marks) of two checkpoints are drawn as durable"
right "both are drawn as durable"

#!/bin/bash
# A job makes five checkpoints durable. It is rolled back to the second, and then reset.
# Wrong: the timeline goes on drawing all five as durable.
# Right (K3): it draws two so after the rollback, and none after the reset.
# CONTROL=1 leaves both commands out.
. "$(dirname "$0")/../../lib/lib.sh" agents dashboard
for n in 0 1; do agent n$n r$n A --nodes 2 --keep-durable 5; done; up 2
play first "n0 n1" 1 durable 2 durable 3 durable 4 durable 5 durable || no_setup "$(cat first)"
dashboard
draws() { load; [ "$(marks)" = "$1" ] || wrong "$(marks) checkpoints are drawn as durable, and not $1"; }
draws 5
control && right "all five are drawn"
op rollback --step 2 || no_setup "no rollback"
draws 2
op reset --yes || no_setup "no reset"
draws 0
right "the timeline agrees with the list"

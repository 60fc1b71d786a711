#!/bin/bash
# The rule is 2,100steps:3, and the store is slow, so step 200 waits on the nodes ("owed to the store"). The operator rolls back from 250 to 100, thinks again,
# and rolls forward to 250 once the store is fast again.
# Wrong: step 200 is an ancestor of the job again, but Catalog.owedBy and Drainable go by PassedOver and not by Abandoned. It is never drained, and is deleted with no event.
# Right (operate.md: those that the rule wants wait on the nodes, or a `keep` event says so; promise 8; journal/bugs/undone-rollback-loses-rule.md): the store gets step 200.
# CONTROL=1 leaves out the two rollbacks.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up --keep-durable 2,100steps:3 && pair_job 100 durable >log && pair_down && pair_up -- --drain-rate 10KB/s || no_setup "$(cat log)"
rank() { KEDGE_RUN=second KEDGE_RANK=$1 KEDGE_SIZE=2 KEDGE_SOCKET=$T/k/run/sockets/node$1 timeout 110 ./rank 200 saved 240 saved 250 saved; }
rank 1 >log1 & rank 0 >log && wait $! || no_setup "$(cat log log1)"
op list
[ -n "$CONTROL" ] || { op rollback --step 100 && pair_down && pair_up && op rollback --step 250; } || no_setup "no rollback"
pair_down && pair_up && pair_job 260 durable 270 durable 300 durable 310 durable >log || no_setup "$(cat log)"
op list
[[ " $(steps durable) " = *" 200 "* ]] && right "the store has steps $(steps durable)"
wrong "the rule names steps 100, 200 and 300, and the store has $(steps durable)"

#!/bin/bash
# An allocation ends with step 200 saved on the nodes and only step 100 in the store. With no agents running, the operator gives
# `kedge rollback --step 100 --pin-newer` ("pin the checkpoints that it leaves behind"). It exits 0, and says nothing of step 200,
# which is passed over with no pin, and is deleted once the job has saved twice.
# Right (promises 8 and 13): step 200 is pinned and reaches the store, or the command fails. CONTROL=1 gives the command with the agents up.
. "$(dirname "$0")/../../lib/lib.sh" pair
{ pair_up && pair_job 100 durable >log && pair_down && pair_up -- --drain-rate 10KB/s; } || no_setup "$(cat log)"
for r in 0 1; do KEDGE_RANK=$r KEDGE_SIZE=2 KEDGE_RUN=second timeout 110 "$K" local exec --dir k -- ./rank 200 saved >>log 2>&1 & done; wait
[ "$(steps saved)" = 200 ] || no_setup "$(cat log)"
if [ -n "$CONTROL" ]; then op rollback --step 100 --pin-newer --timeout 5s; pair_down; else
  pair_down
  op rollback --step 100 --pin-newer || right "the command is refused"
fi
{ pair_up && pair_job 110 durable 120 durable 130 durable >log; } || no_setup "$(cat log)"
op list
[[ " $(steps durable) " = *" 200 "* ]] && right "step 200 is kept"
wrong "step 200, which --pin-newer was to keep, is deleted"

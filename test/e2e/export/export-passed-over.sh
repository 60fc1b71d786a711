#!/bin/bash
# Step 20 is saved but not yet durable when the operator rolls back to step 10. `kedge export ID` of step 20, which
# `kedge list` shows as saved and whole, is refused with "not found", and the checkpoint is neither pinned nor drained.
# Right (data.md: "If you name a checkpoint that is not yet durable, it is drained first, and stays pinned"): it is exported.
# CONTROL=1 does not roll back.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 10 durable >log && pair_down && pair_up -- --drain-rate 500KB/s || no_setup "$(cat log)"
timeout 110 "$K" local exec --dir k -- sh -c 'export KEDGE_SIZE=2 KEDGE_RUN=next; KEDGE_RANK=0 ./rank 20 saved & KEDGE_RANK=1 ./rank 20 saved; wait'
[ -n "$CONTROL" ] || op rollback --step 10
op list; [[ " $(steps saved) " == *" 20 "* ]] || no_setup "step 20 is not just saved"
op export "$(id_of 20)" out && python3 -c "import json, sys; sys.exit(json.load(open('out/checkpoint.json'))['step'] != 20)" && right "it is exported"
wrong "the export of a saved checkpoint is refused, or gives another step"

#!/bin/bash
# The model gains NaNs at step 30, so Kedge pins step 20 and warns. The store is slow, and the operator exports step 20, to look at it, before it is durable.
# Wrong: the export sends a pin, and any pin rewrites the note, which dismisses the blow-up (Catalog.Decide). `kedge status` is OK, kedge_blow_ups is 0 and
# `kedge list` no longer marks the later checkpoints, while the job goes on from NaNs. HOW=pin: `kedge pin ID --note ...` does the same.
# Right (operate.md: WARNING while "gaining NaNs"; only `kedge rollback` or `unpin` ends that): the warning stands. CONTROL=1 exports it once it is durable.
. "$(dirname "$0")/../../lib/lib.sh" pair
build nan.c nan
timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 500KB/s >/dev/null || no_setup "no cluster"
timeout 110 "$K" local exec --dir "$T/k" -- ./nan || no_setup "the job failed"
warnings() { op status --json | python3 -c "import json,sys; print(json.load(sys.stdin)['summary']['blow_ups'])"; }
[ -z "$CONTROL" ] || op drain --wait
[ "$(warnings)" = 1 ] || no_setup "no warning"
op status | head -3
if [ "$HOW" = pin ]; then op pin "$(id_of 20)" --note "for study"; else op export "$(id_of 20)" out; fi || no_setup "the command failed"
op status | head -3
[ "$(warnings)" = 1 ] || wrong "the warning has gone, though nobody rolled back or unpinned"
right "the warning stands"

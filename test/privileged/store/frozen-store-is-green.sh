#!/bin/bash
# A job runs between two checkpoints, with nothing to drain, and its store freezes.
# Wrong: the page says OK, and the metrics call the store up, though the leader knows better.
# Right (K3): a warning, and `kedge_store_up 0`.
# With CONTROL=1 the store is killed instead.
. "$(dirname "$0")/../../lib/lib.sh" local dashboard
build_rank
cluster up --nodes 2 --racks 2
"$K" run --dir "$T/k" --ranks 2 -- "$T/rank" 10 durable "touch$T/ready" "await$T/end" >log 2>&1 &
await test -e ready
dashboard "$K" local exec --dir "$T/k" --
await measures 'kedge_store_up 1'
if control; then cluster kill store; else cluster freeze store; fi
known() { served view.json | grep -q store-down; }
await known
load
[[ $(verdict) == warning*store* ]] && measures 'kedge_store_up 0' || wrong "the leader knows that the store is down, and the page says: $(verdict)"
right "$(verdict)"

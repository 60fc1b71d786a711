#!/bin/bash
# Step 100 is pinned and durable. The job has gone on to step 400, which is being drained to a slow store.
# The operator runs `kedge rollback --step 100 --pin-newer`. `kedge list` shows the rollback's checkpoint as saved, and
# a run restores it. Then all agents restart, with their disks (a power cut). The store is not touched.
# Kedge now lists that checkpoint as lost, and every restore fails with KEDGE_EUNREACHABLE, also after the drain has ended.
# Right (promise 1: a saved checkpoint survives a power cut to all nodes; promise 4): the restore gives step 100.
# CONTROL=1: the same, but no drain is under way at the rollback.
. "$(dirname "$0")/../../lib/lib.sh" local
C=$T S=$T/store
build steps.c steps
job() { STATE_MB=20 KEDGE_RUN=run$((++runs)) KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T -- $T/steps "$@"; }
cluster up --nodes 4 --racks 4 --store-rate 1MB/s
job p100 durable 200 durable 300 durable $([ -n "$CONTROL" ] || echo noise) 400 saved || no_setup
[ -z "$CONTROL" ] || on kedge drain --wait
on kedge rollback --step 100 --pin-newer --timeout 3s; echo "kedge rollback exited with $?"
on kedge list
job >$T/before; cat $T/before
grep -q "restored step 100" $T/before || no_setup "the rollback has not taken effect"
$K local kill --dir $T all >/dev/null && $K local start --dir $T all >/dev/null || no_setup
job >$T/after; cat $T/after
if ! grep -q "restored step 100" $T/after; then
    on kedge drain --wait --timeout 110s; sleep 25
    job >$T/later; cat $T/later
fi
on kedge list
echo "before the power cut: $(cat $T/before); after it: $(cut -c1-140 $T/after)"
grep -q "restored step 100" $T/after

#!/bin/bash
# Step 100 is pinned and durable. The job has gone on to step 400, which is being drained to a slow store.
# The operator runs `kedge rollback --step 100 --pin-newer`, and the job is launched again and saves steps 110 and 120.
# `kedge rollback` exits with 0, and names the wrong checkpoint and "step 0". The allocation then ends, and the job moves
# to other nodes. The store has step 100 whole, but every restore fails with KEDGE_EUNREACHABLE.
# Right (promise 4: a restore takes the newest checkpoint that is whole): the rollback succeeds and names step 100, and the restore gives
# step 100, or a later one of the new line.
# CONTROL=1: the same, but no drain is under way at the rollback.
. "$(dirname "$0")/../../lib/lib.sh" local
C=$T S=$T/store
build steps.c steps
job() { STATE_MB=20 KEDGE_RUN=run$((++runs)) KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T -- $T/steps "$@"; }
up() { $K local up --dir $T --nodes 4 --racks 4 --store-rate 1MB/s >/dev/null || no_setup; }
up
job p100 durable 200 durable 300 durable $([ -n "$CONTROL" ] || echo noise) 400 saved || no_setup
[ -z "$CONTROL" ] || on kedge drain --wait
$K local exec --dir $T -- $K rollback --step 100 --pin-newer --timeout 90s >$T/rolled & rolling=$!
await holds list "sum(c['step'] == 100 for c in j) == 2"
job noise 110 saved 120 saved || no_setup
wait $rolling; rc=$?; rolling=
echo "kedge rollback exited with $rc: $(cat $T/rolled)"; on kedge list
[ $rc = 0 ] || wrong "kedge rollback failed, with a store that is only slow"
$K local down --dir $T >/dev/null; rm -rf $T/node?; up
job >$T/after; cat $T/after; on kedge list
echo "kedge rollback exited with 0; on other nodes: $(cut -c1-200 $T/after)"
grep -q "restored step 1[012]0" $T/after && grep -q "step 100" $T/rolled

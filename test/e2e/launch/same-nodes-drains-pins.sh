#!/bin/bash
# A job with --same-nodes stops while its store is frozen, with a pin and a step that the rule names still on the nodes.
# Right (promise 13): both are durable when `kedge run` exits.
. "$(dirname "$0")/../../lib/lib.sh" local
build steps.c
cluster up --nodes 3 --racks 3 --store-rate 1MB/s --keep-durable 2,10steps:5
STATE_MB=1 WAIT_S=200 "$K" run --dir "$T/k" --ranks 1 --same-nodes --stop-wait 1s -- ./model 1 durable touchbegun awaitfrozen noise 2 p3 10 11 saved touchsaved awaitnever >log 2>&1 &
run=$!
within 120 test -e begun && cluster freeze store && touch frozen && within 120 test -e saved || no_setup "$(cat log)"
kill -TERM $run
within 120 grep -q 'draining' log || wrong "$(cat log)"
cluster thaw store
wait $run; status=$?
cluster kill all; cat log
durable=$(S=$T/k/store steps durable)
[[ $status == 75 && " $durable " == *" 3 10 "* ]] || wrong "status $status, and the durable steps are $durable"
right "the durable steps are $durable"

#!/bin/bash
# Diskless nodes in two racks have a --memory of 1.25 times their state.
# Right: before the first checkpoint, `kedge run` says once that the job saves through the store, and what that costs. `kedge status` says so too.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
cluster up --nodes 2 --racks 2 --diskless --keep 1 --memory 40MiB
KB=32768 "$K" run --dir "$T/k" --max-failures 1 -- ./rank "await$T/told" 1 2 3 </dev/null >log 2>&1 &
run=$!
within 120 grep "saves through the store: each save takes a whole drain (about 32 MiB)" log || wrong "the job is not told: $(cat log)"
op status | grep -q "saves through the store" || wrong "the operator is not told: $(op status)"
touch told
wait $run || wrong "the job failed: $(cat log)"
[ "$(grep -c "saves through the store" log)" = 1 ] || wrong "it is told more than once: $(cat log)"
right "it was told, and it saved"

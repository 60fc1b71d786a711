#!/bin/bash
# A coupled VeloC program writes "ocean" and "ice" in rounds, and a diagnostic whose version counts its calls. It crashes in its round of step 4,
# after "ocean" and the second and third diagnostic.
# Wrong: the count 2 passes for step 2, so Kedge keeps that checkpoint and deletes the only one with step 2 of both. The job can never restart.
# Right (promise 8; "VeloC's common versions"): it restarts from version 2. With CONTROL=1 the count begins at 101.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
n=0; control && n=100
calls=(write:diag:$((n + 1)) save:{ocean,ice}:2 save:ocean:4 write:diag:$((n + 2)) write:diag:$((n + 3)))
for call in "${calls[@]}"; do drained+=("$call" drain); done
ranks 2 ./model "${drained[@]}" crash >log 2>&1 || no_setup "$(cat log)"
within 10 holds list "all(c['step'] != 2 for c in j)"
op list
ranks 2 ./model restart:{ocean,ice}:2 holds:2 >log 2>&1 && right "it restarted from version 2"
wrong "the last version that both names had is gone: $(grep -m1 "not kept" log)"

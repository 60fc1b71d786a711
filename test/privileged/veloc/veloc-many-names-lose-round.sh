#!/bin/bash
# A coupled VeloC program writes "ocean" and "ice" in rounds, and eight histories, each at its own steps. It crashes in its round of step 80,
# after "ocean" and two histories.
# Wrong: with over eight versions among the names, Kedge deletes the only checkpoint with step 40 of both. The job can never restart.
# Right (promise 8; "VeloC's common versions"): it restarts from version 40. CONTROL=1 has three histories.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
for n in $(seq "$(control && echo 3 || echo 8)"); do calls+=("write:history$n:$((20 + n))"); done
calls+=(save:{ocean,ice}:40 save:ocean:80 write:history1:81 write:history2:82)
for call in "${calls[@]}"; do drained+=("$call" drain); done
ranks 2 ./model "${drained[@]}" crash >log 2>&1 || no_setup "$(cat log)"
within 10 holds list "all(c['step'] != 40 for c in j)"
op list
ranks 2 ./model restart:{ocean,ice}:40 holds:40 >log 2>&1 && right "it restarted from version 40"
wrong "the last version that both names had is gone: $(grep -m1 "not kept" log)"

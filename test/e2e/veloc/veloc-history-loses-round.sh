#!/bin/bash
# A coupled VeloC program writes "ocean" and "ice" every 40 steps, and a history by the clock. It crashes in its round of step 80, after "ocean" and a history.
# Wrong: no kept checkpoint has version 40 of both, so the job can never restart. Right (promise 8): it restarts from version 40. With CONTROL=1 it writes no history.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
calls=(save:{ocean,ice}:0 write:history:25 save:{ocean,ice}:40 write:history:{50,75} save:ocean:80 write:history:80); control && calls=(save:{ocean,ice}:0 save:{ocean,ice}:40 save:ocean:80)
for call in "${calls[@]}"; do drained+=("$call" drain); done
ranks 2 ./model "${drained[@]}" >log 2>&1 || no_setup "$(cat log)"
first_is_gone() { "$K" list --store "$T/k/store" >list && ! grep -q '^[0-9]*000001 ' list; }
await first_is_gone
cat list
ranks 2 ./model restart:{ocean,ice}:40 >log 2>&1 && right "it restarted from version 40"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "the last version that both names had was deleted"

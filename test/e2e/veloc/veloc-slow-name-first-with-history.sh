#!/bin/bash
# A coupled VeloC program writes "ice" every 40 steps, then "ocean" every 20, and a history every 25. It crashes between "ice" 80 and "ocean" 80.
# Wrong: version 40, the last that "ice" and "ocean" have, has been deleted. Right (promise 8): it restarts from version 40. With CONTROL=1 it writes "ocean" first, and no history.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
calls=(write:history:25 save:{ice,ocean}:40 write:history:50 save:ocean:60 write:history:75 save:ice:80)
control && calls=(save:{ocean,ice}:40 save:ocean:{60,80})
for call in save:ocean:20 "${calls[@]}"; do drained+=("$call" drain); done
ranks 2 ./model "${drained[@]}" >log 2>&1 || no_setup "$(cat log)"
first_is_gone() { "$K" list --store "$T/k/store" >list && ! grep -q '^[0-9]*000001 ' list; }
await first_is_gone
cat list
ranks 2 ./model restart:{ocean,ice}:40 >log 2>&1 && right "it restarted from version 40"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "the last version that both names had was deleted"

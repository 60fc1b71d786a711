#!/bin/bash
# Under 0.3.0, a VeloC program writes each version under two names, and crashes between "ocean" 30 and "ice" 30. Kedge is upgraded, and the program asks for version 20 of both.
# The kept checkpoint of "ice" 20 carries "ocean" 20, but its label does not say so, and the restart fails. It failed under 0.3.0 too.
# Right: it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the user first runs `kedge rollback --step 20`.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
ranks 2 ./model save:{ocean,ice}:10 save:{ocean,ice}:20 >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model restart:{ocean,ice} save:ocean:30 >log 2>&1 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
control && { "$K" rollback --store "$T/k/store" --step 20 || no_setup "the rollback"; }
"$K" list --store "$T/k/store"
ranks 2 ./model restart:{ocean,ice}:20 save:{ocean,ice}:30 >log 2>&1 && right "it restarted from version 20"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "version 20 of both names is kept, but the program cannot restart from it"

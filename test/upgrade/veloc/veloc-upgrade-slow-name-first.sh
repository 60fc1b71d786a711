#!/bin/bash
# A VeloC program saves "ice" every 20 steps, and then "ocean" every 10. Release 0.3.0 leaves version 20 of both. After the upgrade it saves "ocean" 30 and "ice" 40, and crashes before "ocean" 40.
# No name has version 20 any more, so the catalog stops counting 0.3.0's last checkpoint as the end of a round.
# Wrong: it is deleted, so the job can never restart. Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the new release writes version 20 too.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:10 save:{ice,ocean}:20 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ice,ocean} save:ocean:30 drain save:ice:40 drain || no_setup "$(cat log)"
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ice,ocean}:20 && right "it restarted from version 20"
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "the last version that both names have is deleted"

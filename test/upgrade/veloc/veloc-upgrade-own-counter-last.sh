#!/bin/bash
# A VeloC program saves "ocean" and "ice" by the step, and then a "log" that it numbers 1, 2, 3. Release 0.3.0 leaves version 20 of the first two. After the upgrade it saves "ocean" 30 and crashes.
# The catalog guesses that all three names had version 2 in the checkpoint of "log" 2, and looks no further back for the end of the round.
# Wrong: the checkpoint of "ice" 20 is deleted, so the job can never restart. Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the new release writes version 20 too.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:10 save:log:1 save:{ocean,ice}:20 drain save:log:2 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ocean,ice} save:ocean:30 drain || no_setup "$(cat log)"
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "the last version that both names have is deleted"

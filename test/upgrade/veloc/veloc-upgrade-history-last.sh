#!/bin/bash
# A VeloC program saves "ocean" and "ice" in rounds, and a "history" more often. Release 0.3.0 leaves version 20 of the first two, in the checkpoint of "history" 28.
# After the upgrade it saves "ocean" 30 and more of its history, and crashes before "ice" 30. No label shows that the two names shared version 20.
# Wrong: that checkpoint is deleted, so the job can never restart. Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the new release writes version 20 too.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:20 drain save:history:24 drain save:history:28 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ocean,ice} save:ocean:30 drain save:history:30 drain save:history:32 drain || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "the last version that both names have is deleted"

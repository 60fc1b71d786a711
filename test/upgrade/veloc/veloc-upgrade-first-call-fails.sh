#!/bin/bash
# As veloc-upgrade-history-last, but the first call after the upgrade is "history" 29, and it is not saved (the program calls it not valid). Then come "ocean" 30, more history, and a crash.
# Wrong: only the first call is looked at, so nothing is pinned and no label shows the round. The only checkpoint with "ocean" 20 is deleted.
# Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 that first call is saved.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:20 drain save:history:24 drain save:history:28 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
first=spoil; control && first=save
run restart:{ocean,ice} $first:history:29 save:ocean:30 save:history:30 drain save:history:32 drain || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q "is not kept" log || no_setup "$(cat log)"
wrong "the last version that both names have is deleted"

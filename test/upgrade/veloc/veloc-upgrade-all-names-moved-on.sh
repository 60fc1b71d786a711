#!/bin/bash
# Release 0.3.0 leaves "ocean" 20 and then "ice" 20. After the upgrade, a VeloC program saves "ocean" 30 and "ice" 40, and crashes before "ocean" 40.
# The checkpoint of "ice" 20 is kept and carries "ocean" 20, but neither its label nor any name's newest version says so.
# Wrong: the restart is told that "ocean" 20 is not kept. Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the new release writes version 20 too.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:20 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ocean,ice} save:ocean:30 drain save:ice:40 drain || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "version 20 of both names is kept, but the program cannot restart from it"

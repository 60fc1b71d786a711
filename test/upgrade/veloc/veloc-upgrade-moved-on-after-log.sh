#!/bin/bash
# As veloc-upgrade-own-counter-last, but the upgraded job saves "ocean" 30 and "ice" 40 before it crashes. The checkpoint of "log" 2 is kept, and carries version 20 of both.
# Wrong: "ocean" 20 is called not kept. Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the new release writes version 20 too.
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
run restart:{ocean,ice} save:ocean:30 drain save:ice:40 drain || no_setup "$(cat log)"
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "version 20 of both names is kept, but the program cannot restart from it"

#!/bin/bash
# As veloc-upgrade-own-counter-last, but the program numbers its "log" from 1 in each run. Release 0.3.0 leaves "ocean" 20, "ice" 20, "log" 2. Then come "ocean" 30, "log" 1, and a crash.
# Wrong: the first known version of "log" has become 1, so the kept checkpoint of "log" 2 is not taken for the last of 0.3.0, and "ocean" 20 is called not kept.
# Right (promise 8): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the log goes on with 3.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:20 drain save:log:2 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
next=1; control && next=3
run restart:{ocean,ice} save:ocean:30 drain save:log:$next drain || no_setup "$(cat log)"
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q "is not kept" log || no_setup "$(cat log)"
wrong "version 20 of both names is kept, but the program cannot restart from it"

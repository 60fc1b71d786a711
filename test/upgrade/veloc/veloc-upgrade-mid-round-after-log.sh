#!/bin/bash
# Under 0.3.0, a VeloC program saves version 20 of "ocean" and "ice", a "log" that it numbers 1, 2, 3, and "ocean" 30. It crashes, and Kedge is upgraded.
# The kept checkpoint of "log" 2 carries "ocean" 20, but nothing that the library can read says so. It fails under 0.3.0 too.
# Wrong: the restart is told that "ocean" 20 is not kept. Right: it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 the new release writes every version.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:20 drain save:log:2 drain save:ocean:30 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
"$K" list --store "$T/k/store"
run restart:{ocean,ice}:20 && right "it restarted from version 20"
grep ^kedge log
grep -q 'is not kept' log || no_setup "$(cat log)"
wrong "version 20 of both names is kept, but the program cannot restart from it"

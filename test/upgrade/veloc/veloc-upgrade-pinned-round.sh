#!/bin/bash
# Release 0.3.0 leaves "ocean" 20 and then "ice" 20, which the operator pins. The upgraded job goes on to step 50, and a run then asks for version 20.
# Wrong: "ocean" 20 is called not kept. Right ("Going back"): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 it restarts from version 50.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:{ocean,ice}:20 drain || no_setup "$(cat log)"
"$K" pin --store "$T/k/store" 1000000002 || no_setup "no pin"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ocean,ice} save:{ocean,ice}:30 drain save:{ocean,ice}:40 drain save:{ocean,ice}:50 drain || no_setup "$(cat log)"
version=20; control && version=50
run restart:{ocean,ice}:$version offered:{ocean,ice}:$version && right "it restarted from version $version"
grep -q "is not kept" log || no_setup "$(cat log)"
wrong "the pinned round is called not kept"

#!/bin/bash
# As veloc-upgrade-pinned-round, but 0.3.0's last call is "log" 2, which carries version 20 of "ocean" and "ice", and which the operator pins. The upgraded job goes on to step 50 with no crash, and a run then asks for version 20.
# Wrong: "ocean" 20 is called not kept. Right (promise 8, "Going back"): it restarts from version 20. OLD is release 0.3, installed. With CONTROL=1 "log" comes before the round.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
calls=(save:{ocean,ice}:20 save:log:2); control && calls=(save:log:2 save:{ocean,ice}:20)
run "${calls[@]}" drain || no_setup "$(cat log)"
"$K" pin --store "$T/k/store" 1000000003 || no_setup "no pin"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ocean,ice} save:{ocean,ice}:30 drain save:{ocean,ice}:40 drain save:{ocean,ice}:50 drain || no_setup "$(cat log)"
run restart:{ocean,ice}:20 offered:{ocean,ice}:20 && right "it restarted from version 20"
grep -q "is not kept" log || no_setup "$(cat log)"
wrong "the pinned round is called not kept"

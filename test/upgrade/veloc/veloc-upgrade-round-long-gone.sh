#!/bin/bash
# Release 0.3.0 leaves "ice" 20, "log" 2 and "ocean" 20. After the upgrade, a VeloC program goes on to step 40, and then asks for "ocean" 20. Only the checkpoint of "log" 2 is left of 0.3.0, and it has "ocean" 10.
# Right (promises 3 and 12): the upgrade pins nothing, the restart fails, and the job can still go on from step 40. OLD is release 0.3, installed. With CONTROL=1 it does not ask.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:10 save:ice:20 save:log:2 drain save:ocean:20 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:{ice,ocean} save:{ice,ocean}:30 drain save:{ice,ocean}:40 || no_setup "$(cat log)"
grep pinned log && wrong "an ordinary upgrade left a pin"
round_is_gone() { "$K" list --store "$T/k/store" >list && [ -z "$(awk '$2 == 20' list)" ]; }
await round_is_gone
cat list
control || ! run restart:ocean:20 || wrong "it restarted from a version that is not kept"
grep ^kedge log
run restart:{ice,ocean} offered:{ice,ocean}:40 offered:log:2 save:{ice,ocean}:50 || wrong "$(grep ^kedge log)"
right "the job went on from step 40"

#!/bin/bash
# As veloc-upgrade-later-names-roll-back, but "wave" and "swell" never have one version at a time, though each begins with 30. A run asks for "wave" 30, which is not kept.
# Wrong: they look like names that shared version 30 before the upgrade, so the job is rolled back to step 20 and forward again, with pins.
# Right ("Going back"; promise 4): the version is called not kept, and nothing is rolled back. OLD is release 0.3, installed. With CONTROL=1 "swell" begins with 31.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:20 drain || no_setup "$(cat log)"
"$K" pin --store "$T/k/store" 1000000001 || no_setup "no pin"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
first=30; control && first=31
run restart:ocean save:wave:30 save:wave:41 save:swell:$first drain save:swell:42 drain save:ocean:50 drain save:ocean:60 drain || no_setup "$(cat log)"
round_is_gone() { "$K" list --store "$T/k/store" >list && [ -z "$(awk '$2 == 30' list)" ]; }
await round_is_gone
run restart:wave:30 && no_setup "version 30 was kept"
grep ^kedge log
"$K" list --store "$T/k/store"
grep -q "went back" log && wrong "the job was rolled back to a checkpoint from before that name began"
grep -q "is not kept" log || no_setup "$(cat log)"
right "the version is not kept, and the job stayed where it was"

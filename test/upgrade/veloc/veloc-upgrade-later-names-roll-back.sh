#!/bin/bash
# Release 0.3.0 leaves "ocean" 20, which the operator pins before the upgrade. The program then gains "wave" and "swell" at step 30, and goes on to 50. A run asks for "wave" 30, which is not kept.
# Wrong: both names have the first version 30, so the checkpoint of 0.3.0 is taken to carry it, though it is of step 20 and has neither. The job is rolled back to step 20 and forward again, with pins.
# Right ("Going back"; promise 4): the version is called not kept, and nothing is rolled back. OLD is release 0.3, installed. With CONTROL=1 there is no pin.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:20 drain || no_setup "$(cat log)"
control || "$K" pin --store "$T/k/store" 1000000001 || no_setup "no pin"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run restart:ocean save:{ocean,wave,swell}:30 drain save:{ocean,wave,swell}:40 drain save:{ocean,wave,swell}:50 drain || no_setup "$(cat log)"
round_is_gone() { "$K" list --store "$T/k/store" >list && [ -z "$(awk '$2 == 30' list)" ]; }
await round_is_gone
run restart:wave:30 && no_setup "version 30 was kept"
grep ^kedge log
"$K" list --store "$T/k/store"
grep -q "went back" log && wrong "the job was rolled back to a checkpoint from before that name began"
grep -q "is not kept" log || no_setup "$(cat log)"
right "the version is not kept, and the job stayed where it was"

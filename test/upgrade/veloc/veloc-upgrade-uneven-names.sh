#!/bin/bash
# Under 0.3.0, a VeloC program saves "ocean" 15, "ice" 20 and "ocean" 30, which looks like the middle of a round. After the upgrade it asks for "ocean" 20, which never was.
# Right (promises 3 and 12): the restart fails, and the job can still go on from step 30. OLD is release 0.3, installed. With CONTROL=1 it does not ask.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
ranks 2 ./model save:ocean:15 save:ice:20 >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model restart:{ocean,ice} save:ocean:30 >log 2>&1 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
first_is_gone() { "$K" list --store "$T/k/store" >list && [ -z "$(awk '$2 == 15' list)" ]; }
await first_is_gone
control || ! ranks 2 ./model exactly:ocean:20 >log 2>&1 || wrong "it restarted from a version that never was"
grep ^kedge log
on "$K" list | grep pinned && wrong "the search has rolled the job back, and left pins"
ranks 2 ./model restart:ocean:30 offered:ocean:30 offered:ice:20 save:ocean:45 >log 2>&1 || wrong "$(grep ^kedge log)"
right "the job went on from step 30"

#!/bin/bash
# A VeloC job that never saw 0.3.0 is rolled back to its first checkpoint, "ocean" 10. It writes "ice" 10, begins two names that it only writes, and crashes between "ocean" 20 and "ice" 20.
# The rollback's copy of "ocean" 10 counts as having all four names, so it is kept in place of the checkpoint that has version 10 of both.
# Wrong: no kept checkpoint has one version of "ocean" and "ice", so the job can never restart. Right (promise 8): it restarts from version 10. With CONTROL=1 there is no rollback.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
list() { "$K" list --store "$T/k/store"; }
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:10 || no_setup "$(cat log)"
control || "$K" rollback --step 10 --store "$T/k/store" || no_setup "no rollback"
for call in ice:10 history:15 ocean:20 history:20 stats:20; do calls+=("save:$call" drain); done
run restart:ocean "${calls[@]}" || no_setup "$(cat log)"
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
list
run restart:{ocean,ice}:10 && right "it restarted from version 10"
grep ^kedge log
grep -q 'is not kept\|failed to restart' log || grep -q 'went back' log || no_setup "$(cat log)"
wrong "the last version that both names have is deleted"

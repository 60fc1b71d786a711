#!/bin/bash
# Under 0.3.0, a VeloC program saves version 20 of "ocean" and "ice", a "log" and "ocean" 30, and crashes. None of it reaches the store before the upgrade.
# Right (promise 8): a restart that asks for versions up to 25 gets version 20 of both. One that asks for a version of "ice" which never was fails, and pins nothing.
# OLD is release 0.3, installed. With CONTROL=1 the new release writes every version.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
touch "$S/checkpoints" # so that no drain can make its directory
run save:{ocean,ice}:20 save:log:2 save:ocean:30 crash || no_setup "$(cat log)"
cluster kill all
cluster down
rm "$S/checkpoints" || no_setup "a checkpoint has reached the store"
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store --keep 1 --keep-durable 1
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
run exactly:ice:2 && wrong "it restarted from a version that never was"
on "$K" list | grep pinned && wrong "a search that failed has left a pin"
run restart:ocean:25 holds:20 restart:ice:25 holds:20 || wrong "$(cat log)"
right "it restarted from version 20"

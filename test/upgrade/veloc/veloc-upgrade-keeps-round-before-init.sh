#!/bin/bash
# Release 0.4.0 keeps version 20 of three VeloC names only as the end of their last round, since two have gone on to 30.
# New agents start on empty disks, and apply the store's rule before any program runs.
# Right (promise 8): the store alone and the agents both say why that checkpoint stays, and the program restarts from it.
# OLD is release 0.4, installed. With CONTROL=1 the new release writes every version.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
keeps_round() { "$K" list --store "$S" | grep -Eq '^[0-9]+ +20 .*last version of all names'; }
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2 --keep 1 --keep-durable 1
run save:{ocean,ice,air}:20 save:{ocean,ice}:30 && on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
cluster kill --wipe all
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
keeps_round || wrong "the store does not keep the round: $("$K" list --store "$S")"
cluster up --nodes 2 --racks 2 --keep 1 --keep-durable 1
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
keeps_round || wrong "the agents do not keep the round: $("$K" list --store "$S")"
cksum "$S"/checkpoints/*/manifest-* >manifests
on "$K" verify >log 2>&1 && cksum "$S"/checkpoints/*/manifest-* | cmp - manifests || wrong "a check of the old manifests failed or changed them: $(cat log)"
run restart:ocean:20 holds:20 restart:ice:20 holds:20 restart:air:20 holds:20 || wrong "$(cat log)"
right "it restarted from version 20"

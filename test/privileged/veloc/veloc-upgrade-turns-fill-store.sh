#!/bin/bash
# A VeloC program saves under two names in turn, so they never share a version. Its store keeps two checkpoints, and has room for three and a half, which does for release 0.3.0.
# After the upgrade, the catalog takes 0.3.0's last checkpoint for the end of a round, and keeps it until the names share a version.
# Wrong: it stays for ever, so the store is full and no later checkpoint becomes durable. Right: step 12 is durable. OLD is release 0.3, installed. With CONTROL=1 the new release writes the first steps too.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
at_exit 'umount -l "$T/k/store"'
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { PATH=$P/bin:$PATH ranks 1 ./model "$@" >log 2>&1; }
{ mkdir -p k/store && mount -t tmpfs -o size=256M,mode=700 store k/store; } || no_setup "no tmpfs"
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc-upgrade-turns-fill-store.c
cluster up --nodes 2 --racks 2 --plain-store
run 1 4 || no_setup "$(cat log)"
two() { [ "$(find k/store/checkpoints -mindepth 1 -maxdepth 1 | wc -l)" = 2 ]; }
await two
mount -o "remount,size=$(($(df -k --output=used k/store | tail -n 1) + 12288))k" k/store || no_setup "the store cannot be shrunk"
run 5 8 || no_setup "the store is too small from the start: $(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc-upgrade-turns-fill-store.c
cluster up --nodes 2 --racks 2 --plain-store
run 9 12 && right "step 12 is durable"
on "$K" status | tee status
"$K" list --store "$T/k/store" | tee list
{ grep -q 'last version of all names' list && grep -q 'the store fails' status; } || no_setup "$(cat log)"
wrong "a checkpoint of 0.3.0 that nothing needs fills the store"

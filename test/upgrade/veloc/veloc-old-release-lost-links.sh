#!/bin/bash
# Under 0.3.0, a VeloC job begins a second name after step 20. Only step 20 reaches the store before all nodes are lost, and the job is then upgraded.
# Right (promise 3): it does not go on with "ocean" 20 and "stats" 30, and does go on once those links are moved away. OLD is release 0.3, installed. With CONTROL=1 it never wrote "stats".
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:20 || no_setup "$(cat log)"
cluster down
cp -a k at-20
cluster up --nodes 2 --racks 2
stats=(write:stats:30); control && stats=()
run restart:ocean save:ocean:30 "${stats[@]}" || no_setup "$(cat log)"
cluster down
rm -r k && mv at-20 k
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
control || { ! run restart:ocean && grep -q KEDGE_VELOC_ADOPT log; } || wrong "the job was not asked about its links: $(cat log)"
KEDGE_VELOC_ADOPT=none run restart:ocean offered:ocean:20 || no_setup "$(cat log)"
KEDGE_VELOC_ADOPT=none run restart:ocean offered:stats:-1 || wrong "$(grep offered log)"
rm -f persistent/stats-*
run restart:ocean offered:stats:-1 save:ocean:30 write:stats:30 || wrong "$(grep ^kedge log)"
right "the version from after the checkpoint was not offered"

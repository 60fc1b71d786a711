#!/bin/bash
# As veloc-rollback-before-upgrade, but "stats" counts its own versions from 1, so its link is not ahead of the job's step.
# Wrong: it is offered the abandoned version of "stats" from `persistent`, as it would be under 0.3.0.
# Right (promise 3): it is asked, is offered none, and goes on once those links are moved away. OLD is release 0.3, installed. With CONTROL=1 the user also empties `persistent`.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
step() { "$K" list --store "$T/k/store" | awk -v step="$1" '$1 ~ /^[0-9]+$/ && $2 == step { print $1; exit }'; }
is_gone() { [ -z "$(step "$1")" ]; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2 --keep-durable 4
run save:ocean:10 && run restart:ocean save:ocean:30 write:stats:1 || no_setup "$(cat log)"
"$K" rollback "$(step 10)" --store "$T/k/store" || no_setup "no rollback"
for version in 11 12 13 14 15; do run restart:ocean save:ocean:$version || no_setup "$(cat log)"; done
await is_gone 30
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
control && rm -r persistent
control || { ! run restart:ocean && grep -q KEDGE_VELOC_ADOPT log; } || wrong "the job was not asked about its links: $(cat log)"
KEDGE_VELOC_ADOPT=none run restart:ocean offered:ocean:15 || no_setup "$(cat log)"
KEDGE_VELOC_ADOPT=none run restart:ocean offered:stats:-1 || wrong "$(grep offered log)"
rm -f persistent/stats-*
run restart:ocean offered:stats:-1 save:ocean:30 write:stats:1 || wrong "$(grep ^kedge log)"
right "the abandoned version is not offered"

#!/bin/bash
# Under 0.3.0, a VeloC job saves "ocean" every 10 steps and "ice" every 30. The user pins steps 30 and 60, rolls back to 30, and runs on to 80 with a corrected rate.
# After the upgrade it asks for version 60, the last that both names have.
# Wrong: it is given the step 60 that it had left, with the old rate's sum, and every call succeeds.
# Right (promise 3): it gets the corrected run's step 60, or is refused. OLD is release 0.3, installed. With CONTROL=1 step 60 is not pinned.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
list() { "$K" list --store "$T/k/store"; }
newest() { list | awk '$1 ~ /^[0-9]+$/ { print $1 }' | sort -n | tail -1; }
few_at_60() { [ "$(list | awk '$2 == 60' | wc -l)" -le 1 ]; }
new=$P P=${OLD:?} K=$OLD/bin/kedge PATH=$OLD/bin:$PATH
build veloc-upgrade-abandoned-round.c
cluster up --nodes 2 --racks 2
run 1 30 || no_setup "$(cat log)"
first=$(newest)
"$K" pin "$first" --store "$T/k/store" >/dev/null || no_setup "no pin"
run 1 60 || no_setup "$(cat log)"
control || "$K" pin "$(newest)" --store "$T/k/store" >/dev/null || no_setup "no pin"
"$K" rollback "$first" --store "$T/k/store" >/dev/null || no_setup "no rollback"
run 100 80 || no_setup "$(cat log)"
await few_at_60
list
cluster down
P=$new K=$new/bin/kedge PATH=$new/bin:$PATH
build veloc-upgrade-abandoned-round.c
cluster up --nodes 2 --racks 2
run 100 90 || right "it is refused: $(grep ^kedge log | tail -1)"
grep -q 'from step 60 with sum 3030' log || wrong "it went on $(grep ^from log), not 3030: $(grep ^kedge log | tail -1)"
right "it went on from the corrected run"

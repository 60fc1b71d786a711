#!/bin/bash
# Under 0.3.0, a VeloC job pins "ice" 10 and 20, is rolled back to 10, and comes as far as "ice" 30. Then "ocean" pushes those checkpoints out.
# No old label says how far "ice" has come. Wrong: after the upgrade, a restart from "ice" 20 is given the one that the job had left.
# Right (promise 3): it gets an earlier version, or is refused. OLD is release 0.3, installed. With CONTROL=1 "ice" 20 is not pinned.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
at() { "$K" list --store "$T/k/store" | awk -v step="$1" '$1 ~ /^[0-9]+$/ && $2 == step { print $1 }'; }
only_the_pin_is_left() { [ -z "$(at 30)" ] && [ "$(at 20 | wc -l)" -le 1 ]; }
new=$P P=${OLD:?} K=$OLD/bin/kedge PATH=$OLD/bin:$PATH
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ice:10 && "$K" pin "$(at 10)" --store "$T/k/store" && run restart:ice save:ice:20 || no_setup "$(cat log)"
control || "$K" pin "$(at 20)" --store "$T/k/store" || no_setup "no pin"
"$K" rollback "$(at 10)" --store "$T/k/store" || no_setup "no rollback"
run restart:ice save:ice:{20,30} save:ocean:40 wait drain save:ocean:50 wait drain save:ocean:60 || no_setup "$(cat log)"
await only_the_pin_is_left
cluster down
P=$new K=$new/bin/kedge PATH=$new/bin:$PATH
build veloc_calls.c
cluster up --nodes 2 --racks 2
run offered:ice:30 || no_setup "$(cat log)"
left=$(at 20)
run restart:ice:20
[ -n "$left" ] && grep -q "went back to checkpoint $left," log && wrong "it restarted from the checkpoint that it had left"
right "the checkpoint that the job had left is not taken"

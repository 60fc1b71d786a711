#!/bin/bash
# A VeloC job saves "ocean" and "ice" at each step, and then a "log" with its own counter. It ends after "ocean" of step 20, and is moved with `kedge export` and `kedge import`.
# Wrong: the store keeps the round's end as the checkpoint of the log, but the export looks for one of step 10. It finds none, and succeeds with no warning, and the job cannot restart.
# Right ("Kedge also keeps, and exports, the last version that all names have"): it restarts at step 10. CONTROL=1 has no log.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
: >veloc.cfg
calls=(save:ocean:10 save:ice:10)
control || calls+=(save:log:1)
job "${calls[@]}" drain save:ocean:20 || no_setup "the first run"
is_thinned() { [ "$(kept step | wc -w)" -le 2 ]; }
await is_thinned
op list
op export ../export || right "the export fails"
job restart:ocean:10 restart:ice:10 holds:10 || no_setup "the old store does not have step 10 either"
cluster down
export C=$T/new
cluster up --nodes 2 --racks 2 --plain-store
on "$K" import ../export || no_setup "the import"
job restart:ocean:10 restart:ice:10 holds:10 >../second && right "the job restarts at step 10"
wrong "the export and the import succeed, and then: $(grep -m1 'not kept' ../second)"

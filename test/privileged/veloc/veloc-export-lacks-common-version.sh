#!/bin/bash
# A VeloC job saves "ocean" and "ice" at step 10, and ends after "ocean" of step 20. The user moves it to a new store with `kedge export` and `kedge import`.
# Wrong: both succeed with no warning, but the export lacks the last version that all names have, so the job cannot restart there.
# Right (promise 8; in purpose): it restarts at step 10, as in the old store, or the export fails or names the checkpoint that it lacks. CONTROL=1 ends after step 10.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
: >veloc.cfg
calls=(save:ocean:10 save:ice:10)
control || calls+=(save:ocean:20)
job "${calls[@]}" || no_setup "the first run"
common=$(ask list "[c['id'] for c in j if c['step'] == 10][-1]")
[ -n "$common" ] || no_setup "step 10 is not kept"
op export ../export >../said 2>&1 || right "the export fails"
control || ! grep -q "$common" ../said || right "the export names the checkpoint of step 10"
cluster down
export C=$T/new
cluster up --nodes 2 --racks 2 --plain-store
on "$K" import ../export || no_setup "the import"
job restart:ocean:10 restart:ice:10 holds:10 >../second && right "the job restarts at step 10"
wrong "the export and the import succeed, and then: $(grep -m1 'not kept' ../second)"

#!/bin/bash
# A VeloC job stops in the middle of a round, so a restart needs the end of the round before. A purge takes one file of that one, and Kedge notices.
# Wrong: `kedge export` leaves it out, says nothing and exits with 0. The import succeeds too, and the job cannot restart from it.
# Right (veloc-scr.md: Kedge "keeps and exports the last version that all names had"): the export fails, as it does until Kedge has noticed.
# With CONTROL=1 there is no `kedge verify`, so the loss is not yet in the log.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
: >veloc.cfg
cluster up --nodes 2 --racks 2 --plain-store
job save:ocean:10 save:ice:10 save:ocean:20 drain && op clean || no_setup "the first run"
end=$(ask list "[c['id'] for c in j if c['step'] == 10][-1]")
cluster down
rm "$(find "$S/checkpoints/$end"-* -name '*.bundle' | head -n 1)" || no_setup "no file"
if ! control; then cluster up --nodes 2 --racks 2 --plain-store; ! op verify || no_setup "verify finds nothing"; cluster down; fi
op export ../export >../said 2>&1 || right "the export fails: $(tail -n 1 ../said)"
cat ../said
! grep -q "$end" ../said || right "the export names what it lacks"

export C=$T/new
cluster up --nodes 2 --racks 2 --plain-store
on "$K" import ../export || right "the import is refused"
job restart:ocean:10 restart:ice:10 holds:10 >../second && right "the job restarts at step 10"
wrong "export and import gave 0 with no word, and then: $(grep -m1 'not kept' ../second)"

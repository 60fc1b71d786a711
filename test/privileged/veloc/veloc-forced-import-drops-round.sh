#!/bin/bash
# A VeloC job ends within a round, and is exported. The export is imported with --force, as it must be into a store that has a trial's checkpoint.
# Wrong: --force leaves out the end of the round, which the export has, with no word. The import succeeds, and the restart goes back to the trial's state.
# Right: it restarts at step 10, or the import fails. CONTROL=1 has no trial, and no --force.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
: >veloc.cfg
job save:ocean:10 save:ice:10 save:ocean:20 && op export ../export || no_setup "the export"
cluster down
export C=$T/new
cluster up --nodes 2 --racks 2 --plain-store
force=()
control || { force=(--force); job save:ocean:1 save:ice:1; } || no_setup "the trial"
on "$K" import "${force[@]}" ../export || right "the import fails"
job restart:ocean:10 holds:10 restart:ice:10 holds:10 >../second && right "the job restarts at step 10"
wrong "the import succeeds, and then: $(grep -m1 'kedge:' ../second)"

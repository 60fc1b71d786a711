#!/bin/bash
# A VeloC job ends in the middle of a round, so its export has the last whole round inside it, in earlier-ID/. The export is copied to another site,
# and the copy lacks that directory, as when it is cut short, or when only checkpoint.json and rank*/ are taken, which was all under release 0.5.0.
# Wrong: `kedge import` accepts it with no --edited and no word, and the job cannot restart from the new store.
# Right: the import is refused, as it is when any other file of an export is missing, or the job restarts. CONTROL=1 copies all of it.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
: >veloc.cfg
job save:ocean:10 save:ice:10 save:ocean:20 || no_setup "the first run"
op export ../export || no_setup "no export"
cluster down
cp -r ../export ../copy
control || rm -r ../copy/earlier-* || no_setup "the export has no earlier one"
export C=$T/new
cluster up --nodes 2 --racks 2 --plain-store
on "$K" import ../copy || right "the import is refused"
job restart:ocean:10 restart:ice:10 holds:10 >../second && right "the job restarts at step 10"
wrong "the import of a part of the export succeeds, and then: $(grep -m1 'not kept' ../second)"

#!/bin/bash
# Two jobs, each with a store of its own, run in one directory. Between them the user deletes all that the first wrote, and keeps the input file.
# Wrong: `kedge files restore` calls the input a leftover of the first job, and the second fails. Right: it runs, as with release 0.3.0.
# With CONTROL=1 the input is copied in again.
. "$(dirname "$0")/../../lib/lib.sh" local
job() { [ -d "$T/$1" ] || new_store "$T/$1"; timeout -k 5 110 kedge run --store "$T/$1" -- sh -ec 'kedge files restore --delete d; echo day 30 >d/restart; kedge files save d' </dev/null >log 2>&1; }
mkdir d; echo 'dt = 60' >d/namelist
job first || no_setup "$(cat log)"
rm d/restart
control && echo 'dt = 60' >d/namelist
job second && right "the second job ran"
wrong "$(grep -m1 'is left from' log || tail -1 log)"

#!/bin/bash
# A VeloC job goes wrong at version 50, so its user restarts it from 40 with a corrected setting, and it writes 50 to 90 anew. Later the user asks
# for the newest version up to 70. Kedge offers the first version 50, which the job had left behind and has since written over, and says nothing of that.
# Right: a version of the corrected run, or none. With CONTROL=1 the first run ends at 40, so nothing is left behind.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-abandoned-version.c
last=50; control && last=40
cluster up --nodes 2 --racks 2
{ ranks 1 ./model 0 $last 1 && ranks 1 ./model 40 90 2 && "$K" list --store "$T/k/store" && ranks 1 ./model 70 0 2; } >log 2>&1 </dev/null || no_setup "$(cat log)"
cat log
[ "$(grep ^started log | tail -1)" = "started at step 50 of setting 1" ] && wrong "the restart took the version 50 that the job had abandoned"
right "no abandoned version was offered"

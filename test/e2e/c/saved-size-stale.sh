#!/bin/bash
# A program asks kedge_saved_size how much to read and then restores, at its start and again later in the run. The first time, the call probes by itself.
# The second time it answers for the checkpoint that the run started from, although the run has saved another since, which the restore then takes.
# Every call succeeds, and the program goes on with half of its particles. kedge_saved_entry has the same stale list.
# Right: the size in the checkpoint that the restore takes. With CONTROL=1 the program calls kedge_probe first.
. "$(dirname "$0")/../../lib/lib.sh" local
build saved-size-stale.c
probe=(); control && probe=(probe)
cluster up --nodes 2 --racks 2
{ on ./model "${probe[@]}" && on ./model "${probe[@]}"; } >log 2>&1 || no_setup "$(cat log)"
cat log
grep -q '^step 2 has 200 particles' log && right "the size was that of the restored checkpoint"
grep -q '^step 2 has' log || no_setup "step 2 was not restored"
wrong "kedge_saved_size gave the size in step 1, and the restore took step 2"

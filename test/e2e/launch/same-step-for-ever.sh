#!/bin/bash
# A job saves step 5 twice, as a regular checkpoint and then a last one, and crashes as it writes its results. Each relaunch does the same.
# Wrong: two new checkpoints count as progress, whatever their step, so the job is relaunched until its allocation ends.
# Right: Kedge gives up, with status 70. CONTROL=1 saves the step once.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
build_rank model; export KB=2048 NOWAIT=1 OPTIONAL=1
again='r5 saved'; [ -z "$CONTROL" ] || again=
run --max-failures 1 --no-retry 3 -- sh -c "[ \$KEDGE_LAUNCH -le 15 ] || exit 3; ./model r5 saved $again; exit 1" >log 2>&1; rc=$?; tail -5 log
[ $rc = 70 ] || no_setup "status $rc"
grep -q 'launch 16' log && wrong "15 launches in a row crashed at step 5, and Kedge went on"
right "it gave up after $(grep -c 'ranks on' log) launches"

#!/bin/bash
# An SCR program routes a directory with a fixed name, empties it, and writes 4 blocks at step 1 and 2 blocks at step 2.
# Kedge moves the new files over the old ones one by one, so blocks 2 and 3 of step 1 stay. With SCR_GLOBAL_RESTART=1
# (or SCR_CACHE_BYPASS=1, or after an edit) the restart of step2 gets a directory with blocks of both checkpoints.
# Right (promise 3, "from the same committed checkpoint"): the routed directory has step 2's files only.
# CONTROL=1 writes 4 blocks at both steps.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_blocks.c
cluster up --nodes 2 --racks 2
export ${SETTING:-SCR_GLOBAL_RESTART=1}
job 4 $([ -n "$CONTROL" ] && echo 4 || echo 2) >$T/said || { cat $T/said; exit 2; }
job >$T/said; cat $T/said
echo "the restart saw: $(grep 'has blocks' $T/said || echo 'nothing, it was refused')"
grep -qx "step2 has blocks of steps 2 2${CONTROL:+ 2 2}" $T/said

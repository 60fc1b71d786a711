#!/bin/bash
# An SCR program with SCR_FLUSH=1 checkpoints step 3 to restart/state.R, and later writes its final state, step 103, to the same paths
# as an output dataset. Rank 1 is killed during that. Rank 0's file of the unfinished output is taken for the user's edit,
# and the restart from step3 succeeds with rank 0 at step 103 and rank 1 at step 3, though Kedge holds step 3 whole.
# Right (promise 3; "a crash never damages the checkpoint before"): both ranks get step 3.
# CONTROL=1 leaves SCR_FLUSH unset.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
[ -n "$CONTROL" ] || export SCR_FLUSH=1
job 3 result tear >$T/said; grep -q 'checkpoint of step 3 succeeded' $T/said || { cat $T/said; exit 2; }
job 0 | tee $T/said
got=$(grep '^rank . starts' $T/said | sort | awk '{print $6}' | xargs)
echo "the restart from step3 started the ranks at steps: ${got:-none}"
[ "$got" = "3 3" ]

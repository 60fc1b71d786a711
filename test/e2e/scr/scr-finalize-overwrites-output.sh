#!/bin/bash
# An SCR program with no settings checkpoints steps 1 to 3 to restart/state.R. It goes on to step 103, and writes its final state
# to the same paths as an output dataset, which succeeds. SCR_Finalize then copies the checkpoint of step 3 over that output.
# Nothing is printed, `kedge run` exits with 0, and the result exists nowhere.
# Right (scr.h: success means that "output is synced at its path"; promise 8): the files hold step 103, and the job succeeds.
# CONTROL=1 sets SCR_FLUSH=0.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
[ -z "$CONTROL" ] || export SCR_FLUSH=0
timeout 110 $K run --dir $C --max-failures 1 -- mpirun -n 2 $T/model 3 result 2>&1 | tee $T/said; rc=${PIPESTATUS[0]}
grep -q 'checkpoint of step 3 succeeded' $T/said || exit 2
echo "kedge run exited with $rc, and the output of step 103 now holds steps: $(cat restart/state.* | xargs)"
[ "$(cat restart/state.* | xargs)" = "103 103" ] && [ $rc = 0 ]

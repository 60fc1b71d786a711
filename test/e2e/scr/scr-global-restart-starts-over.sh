#!/bin/bash
# An SCR job has SCR_GLOBAL_RESTART=1 in its script, as docs/reference/veloc-scr.md and Kedge's own error advise. It has saved step 20.
# It is then launched once with its restart switch off: it makes no restart call, opens no file, and starts at step 0.
# Its checkpoints succeed, push step 20 out of Kedge, and replace the files in the prefix. `kedge run` exits with 0.
# Right (promise 12; veloc-scr.md, "A run that did not restart cannot checkpoint"): step 20 stays, because it is pinned first, or they are refused.
# CONTROL=1 leaves SCR_GLOBAL_RESTART unset.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
[ -n "$CONTROL" ] || export SCR_GLOBAL_RESTART=1
run() { timeout 110 $K run --dir $C --max-failures 1 -- mpirun -n 2 $T/model "$@" 2>&1; }
run 20 >$T/said || { cat $T/said; exit 2; }
echo "before: $(kept label)"
run 4 fresh | tee $T/said | grep -v '^$' | tail -12; rc=${PIPESTATUS[0]}
sleep 2
labels=$(kept label)
echo "the run that read nothing exited with $rc; Kedge now keeps: $labels; restart/state.0 holds step $(cat restart/state.0)"
grep -Eq '^checkpoint of step 4 (failed|succeeded)' $T/said && [ $rc != 124 ] || { echo "that run hung or crashed"; exit 1; }
[[ " $labels " = *" step20 "* ]]

#!/bin/bash
# An SCR program with SCR_FLUSH=1 writes restart1/ and restart0/ in turn, and frees the older with SCR_Delete. The store is slow:
# step 1 is durable, and steps 2 and 3 are only saved. The allocation ends abruptly while step 3's files are moved into restart1/.
# On other nodes the job restarts from step1. Kedge takes rank 0's file of step 3 for the user's edit, and fills in rank 1's
# from step 1. The restart succeeds, with the ranks at different steps. Nobody edited anything.
# Right (promise 3): every rank gets step 1.
# CONTROL=1 leaves SCR_FLUSH unset, so that step 3 goes only to Kedge.
. "$(dirname "$0")/../../lib/lib.sh" connector
cc -shared -fPIC -o $T/slow.so "$PROGRAMS/slow_rename.c" || exit 2
build scr_model.c
cluster up --nodes 2 --racks 2 -- --drain-rate 100KB/s
[ -n "$CONTROL" ] || export SCR_FLUSH=1
timeout -k 5 110 mpirun -n 2 $K local exec --dir $C -- env LD_PRELOAD=$T/slow.so SLOW_PATH=$(pwd -P)/restart1/state.1 SLOW_AFTER=1 \
  $T/model 3 slots big quit >$T/said 2>&1 &
for _ in $(seq 12000); do [ "$(head -1 restart1/state.0 2>/dev/null)" = 3 ] || grep -q 'step 3 succ' $T/said && break; sleep 0.01; done
[ "$(kept state)" = "durable saved saved" ] || { on kedge list; cat $T/said; exit 2; }
$K local kill --dir $C --wipe all >/dev/null; wait
$K local down --dir $C >/dev/null; cluster up --nodes 2 --racks 2
job 0 slots | tee $T/said; rc=${PIPESTATUS[0]}
got=$(grep '^rank . starts' $T/said | sort | awk '{print $6}' | xargs)
echo "the restart from step1 exited with $rc, and the ranks started at steps: ${got:-none}"
[ "$got" = "1 1" ]

#!/bin/bash
# An SCR program that makes no restart calls has fixed file names. Step 2 is durable. The allocation ends abruptly while the files of
# step 3, which is saved but not durable, are being moved: rank 0's is in place, and rank 1's is not. In a new allocation on other
# nodes, SCR_Init loads step 2, sees the unfinished move, leaves the paths as they are, and succeeds.
# The program opens them, and starts with rank 0 at step 3 and rank 1 at step 2. Its checkpoints are then refused.
# Right (promise 3; "a crash never damages the checkpoint before"): all ranks read one checkpoint, and the job saves again.
# CONTROL=1 gives the new allocation the same nodes.
. "$(dirname "$0")/../../lib/lib.sh" connector
cc -shared -fPIC -o $T/slow.so "$PROGRAMS/slow_rename.c" || exit 2
build scr_model.c
cluster up --nodes 2 --racks 2
job 2 direct >$T/said || { cat $T/said; exit 2; }
$K local freeze --dir $C store >/dev/null # so that step 3 does not drain
timeout -k 5 110 mpirun -n 2 $K local exec --dir $C -- env LD_PRELOAD=$T/slow.so SLOW_PATH=$(pwd -P)/restart/state.1 $T/model 1 direct >$T/said 2>&1 &
for _ in $(seq 12000); do [ "$(cat restart/state.0)" = 3 ] && break; sleep 0.01; done
$K local kill --dir $C $([ -n "$CONTROL" ] || echo --wipe) all >/dev/null; $K local kill --dir $C store >/dev/null; wait
[ "$(cat restart/state.* | xargs)" = "3 2" ] || { cat $T/said; exit 2; }
$K local down --dir $C >/dev/null; cluster up --nodes 2 --racks 2
job 1 direct | grep -E '^(kedge|rank|checkpoint)' | tee $T/said
got=$(grep '^rank . starts' $T/said | sort | awk '{print $6}' | xargs)
echo "the ranks started at steps: ${got:-none, SCR_Init failed}"
[ "$got" = "2 2" -o "$got" = "3 3" ] && grep -q '^checkpoint .* succeeded' $T/said

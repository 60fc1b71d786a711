#!/bin/bash
# A coupled VeloC program checkpoints three names at each step, and restarts from the newest version that all three have, as it would on VeloC.
# It crashes between the second and third calls of step 50. Kedge keeps the last two calls, not the last two versions of each name,
# so it has deleted every checkpoint that has version 40 of "ocean". No step is left that all names have, and no launch can ever restart.
# Right: the job goes on from step 40, which was durable for all three names. With CONTROL=1 it crashes after the third call.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-three-names.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\nmax_versions = 2\n' "$T" "$T" >veloc.cfg
calls=2; control && calls=3
cluster up --nodes 2 --racks 2
timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ./model $calls >log 2>&1 </dev/null
status=$?
grep -E '^(kedge|started)' log
"$K" list --store "$T/k/store"
grep -q '^started with 0 0 0' log && grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ $status = 0 ] && grep -Eq '^started with (40 40 40|50 50 50)' log && right "the job went on"
grep -q 'is not kept' log || no_setup "status $status"
wrong "status $status: no step is kept that all three names have"

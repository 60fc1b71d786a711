#!/bin/bash
# A coupled VeloC program checkpoints "ocean" and then "ice", and restarts from the newest version that both have.
# It dies between the two calls of step 50. Kedge, with its default settings, keeps the checkpoint labelled "ice 40", which
# holds version 40 of both names. But VELOC_Restart("ocean", 40) fails with "is not kept", at every relaunch.
# Right (promise 0): the job restarts with ocean 40 and ice 40, as it does on VeloC.
# CONTROL=1 lets it die after both calls.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_coupled.c
cluster up --nodes 2 --racks 2
job run 50 $([ -n "$CONTROL" ] || echo half) >$T/said || { cat $T/said; exit 2; }
on kedge drain --wait >/dev/null; sleep 2; on kedge list
timeout 100 $K run --dir $C -- mpirun -n 2 $T/model common >$T/said 2>&1; rc=$?
grep -E '^(kedge|the newest|restarted)' $T/said
echo "kedge run exited with $rc; $(grep -m1 ^restarted $T/said || echo 'the job never restarted')"
grep -qE 'restarted with ocean (40 and ice 40|50 and ice 50)' $T/said

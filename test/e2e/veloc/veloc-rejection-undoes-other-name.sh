#!/bin/bash
# A coupled VeloC program has saved ocean 30, ice 30, ocean 40 and ice 40, each durable, and then ocean 50, which is not yet durable.
# It rejects ocean 50, takes ocean 40, and asks for the newest ice. With no KEDGE_PAST_DURABLE, the job goes back behind the
# durable ice 40: VELOC_Restart_test("ice") now says 30, and the job runs on with ocean 40 and ice 30.
# Right (promise 4): it gets ocean 40 and ice 40.
# CONTROL=1 saves ice before ocean at step 40.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_coupled.c
cluster up --nodes 2 --racks 2 -- --drain-rate 1MB/s
order="ocean:30 ice:30 ocean:40 ice:40"; [ -z "$CONTROL" ] || order="ocean:30 ice:30 ice:40 ocean:40"
for one in $order; do
  job one ${one/:/ } >$T/said && on kedge drain --wait >/dev/null || { cat $T/said; exit 2; }
done
job one ocean 50 big >$T/said || { cat $T/said; exit 2; }
on kedge list
job reject | tee $T/said
echo "ice 40 was durable; $(grep ^restarted $T/said || echo 'the restart was refused')"
grep -q '^restarted with ocean 40 and ice 40' $T/said && exit 0
! grep -q ^restarted $T/said && grep -q KEDGE_PAST_DURABLE $T/said && exit 2 # ocean 50 may have drained too soon
exit 1

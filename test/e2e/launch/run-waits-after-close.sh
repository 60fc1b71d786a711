#!/bin/bash
# Every rank has saved and closed, but mpirun never ends, since a rank hangs on its way to MPI_Finalize. kedge run waits until the
# allocation ends, even with --hang-after 20s, and says nothing. run.md admits it.
# Right (--hang-after: "when no rank calls Kedge for this long"): it ends the launcher, and exits with 70 or 75, or with 0 after a relaunch that finishes.
# CONTROL=1: no rank hangs.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo OMPI_MCA_mpi_yield_when_idle=1
build stuck-launcher.c prog
cluster up --nodes 2 --racks 2
"$K" run --dir "$T/k" --hang-after 20s -- mpirun --oversubscribe -n 2 ./prog $([ -n "$CONTROL" ] && echo never || echo after) >log 2>&1 & job=$!
first_at_exit 'for _ in 1 2 3; do kill -TERM $job && sleep 2; done'
if within 120 eval '! kill -0 $job 2>/dev/null'; then
  wait $job; rc=$?; cat log; grep -q 'launch 1' log || no_setup "$(tail -1 log)"
  on kedge list | awk '$1 ~ /^[0-9]+$/ && $2 == 3' | grep -q durable || wrong "kedge run ended with $rc, and step 3 is not durable"
  left() { for pid in $(pgrep -x prog); do [ "$(readlink /proc/$pid/cwd)" = "$T" ] && echo $pid; done; }
  within 60 eval '[ -z "$(left)" ]' || { own=($(left)); wrong "kedge run ended with $rc, and left the hung rank running"; }
  if [ -n "$CONTROL" ] || grep -q 'launch 2' log; then [ $rc = 0 ]; else [ $rc = 70 -o $rc = 75 ]; fi && right "kedge run ended with $rc: $(tail -1 log)"
  wrong "kedge run ended with $rc: $(tail -1 log)"
fi
cat log
wrong "long after the launch, with --hang-after 20s, kedge run still waits, and its last line is: $(tail -1 log)"

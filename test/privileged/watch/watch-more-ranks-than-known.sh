#!/bin/bash
# The job's script starts two ranks, and `kedge run` is not told how many. The pattern has {rank}, and there is a --check. Rank 1 is slow to
# start, so rank 0 writes two sets before rank 1 has written any. The job then crashes once.
# Wrong: set 1 is saved with rank 0's file alone. No launch can resume from it, and it is the job's only checkpoint.
# Right (promise 14): the job finishes, or is refused before anything is saved. CONTROL=1 keeps the ranks in step.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP rank=$OMPI_COMM_WORLD_RANK
[ $step = 0 ] || cat restart.$step.$rank >/dev/null
[ $KEDGE_LAUNCH.$rank.$CONTROL != 1.1. ] || { timeout 20 sh ../await 1; exit 1; }
while [ $step -lt 5 ]; do
  step=$((step + 1)); echo $step >restart.$step.$rank
  [ $KEDGE_LAUNCH.$step != 1.2 ] || { timeout 20 sh ../await 1; exit 1; }
done
M
run --launcher --max-failures 3 --watch 'restart.{step}.{rank}' --start-from none --check 'test -s "$1"' -- sh -c 'mpirun -n 2 sh -e ../model.sh' >../log 2>&1; status=$?
cat ../log; op list
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && right "the job finished"
[ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status: the checkpoint of step $(steps durable) has only $(ls restart.* | paste -sd' ')"

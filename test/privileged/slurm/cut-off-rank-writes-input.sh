#!/bin/bash
# A watched job has no checkpoint yet. Its second node is cut off, and `kedge run` stops. The rank there still reaches the files, and then begins a set.
# Wrong: the start note says that the launch had ended, so the next run takes that stump for the user's input.
# Right (watch.md, "Before each launch"): the next run does not start from it. With CONTROL=1 the rank writes nothing, and the job goes on.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 4
cat >model.sh <<'M'
if [ -e stopped ]; then echo "starts from $KEDGE_RESTORED_STEP"; exit; fi
[ "$SLURM_PROCID" = 1 ] || exec sleep 600
touch running
until [ -e stopped ]; do sleep 0.05; done
[ -n "$CONTROL" ] || printf wh >restart.10
touch written
M
job="kedge run --node-wait 1s --watch 'restart.{step}' --start-from none --check 6 -- srun sh model.sh; echo status \$?"
submit --nodelist=n0,n1,n2 --nodes=3 --wrap "$job"
within 120 test -e running || no_setup "$(show_job)"
ip link set n1 down
within 200 job_said '^status' || no_setup "$(show_job)"
touch stopped; await test -e written
node_off 1
show_job; rm job.out
submit --nodelist=n3 --nodes=1 --wrap "${job/--node-wait 1s/}"
within 200 job_said '^status' || no_setup "$(show_job)"
show_job
! job_said '^starts from 10' || wrong "the job started from the stump"
job_said '^starts from 0' || { ! control && job_said 'may have written restart.10'; } || wrong "the job failed for another reason"
right "the stump was not taken for input"

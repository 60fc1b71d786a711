#!/bin/bash
# An ordinary user's job has --no-kill and --requeue, at a site with PrivateData=nodes. An administrator sets its first node down while that still runs.
# Wrong: the guards may not see the node's state, take that for "not down", and the job ends as FAILED, with no drain and no requeue.
# Right (docs/reference/slurm.md): if the first node is lost, Kedge requeues the job. CONTROL=1 hides nothing.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 35 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
MORE_CONF=$(control || echo PrivateData=nodes) RACK=1 start_slurm 3
as=(setpriv --reuid 65534 --regid 65534 --clear-groups)
chmod 777 "$T"; mkdir -m 777 job; cd job; build slurm-stepper.c job/stepper; S=$T/job/checkpoints; new_store
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=128MiB SLURM_MPI_TYPE=none HOME=$T/job
J=$("${as[@]}" sbatch --parsable -o job.out --open-mode=append --nodes=3 --ntasks-per-node=1 --time=12:00:00 --no-kill --requeue \
  --wrap 'exec kedge run --spares 1 --requeue -- srun ./stepper 2 4') || no_setup sbatch
await job_said 'saved step 2'
all_guard() { [ "$(pgrep -cf '^[^ ]*kedge guard ')" = 2 ]; } # only this script's processes are in sight
await all_guard
"${as[@]}" scontrol --oneliner show node n0 | grep -o 'State=[A-Z]*\|.*denied\|.*not found'
scontrol update nodename=n0 state=down reason=off || no_setup scontrol
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
decided() { sleep 0.5; requeued || job_ended; }
within 120 decided
show_job
requeued || wrong "the job is $(job_state), and was not requeued"
right "the job was requeued"

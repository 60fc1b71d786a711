#!/bin/bash
# A job's script does something before `kedge run`, such as staging input or an earlier `kedge run`. Meanwhile a node dies,
# and Slurm takes it out of the job (--no-kill). Kedge asks for one step on all nodes of the stale SLURM_JOB_NODELIST, which
# Slurm never grants. No agent starts, the allocation idles for --node-wait, and the job leaves the queue in spite of --requeue.
# Here the dead node is the spare, so every node that the job needs is well.
#
# Right (run.md: "--no-kill keeps the job when Slurm gives a node up"): the job runs, or is requeued.
# CONTROL=1 leaves the node alive.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
# The wait is longer than the 30 s for which Kedge lets agents join.
submit --nodes=4 --wrap 'echo staging; until [ -e go ]; do sleep 0.2; done; exec kedge run --spares 1 --requeue --node-wait 40s -- srun ./stepper 2 4'
within 120 job_said staging || no_setup
if [ -z "$CONTROL" ]; then
  node_off 3
  scontrol update nodename=n3 state=down reason='Not responding' || no_setup
fi
touch go
within 120 job_said 'the job finished|gave up|stopped|requeueing|^kedge: '
show_job
job_said 'the job finished|requeueing' && right "the job went on without n3"
wrong "the job never ran and was not requeued, though only its spare was lost"

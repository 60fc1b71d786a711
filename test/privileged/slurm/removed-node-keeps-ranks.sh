#!/bin/bash
# One node's slurmd hangs, so Slurm marks the node down and takes it out of the job (--no-kill). The node's agent lives on.
# Kedge places ranks there again, srun refuses three times within two seconds, and Kedge gives the job up
# with 70 as one that keeps crashing. The spare is never used, and the job is not requeued.
#
# Right (run.md: "--no-kill keeps the job when Slurm gives a node up"): the spare takes over, or the job is requeued.
# `scontrol update state=down` stands in for the wait of SlurmdTimeout. CONTROL=1 leaves slurmd running, so that it ends the agent.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue --node-wait 1m -- srun ./stepper 2 4'
within 120 job_said 'saved step 2' || no_setup "$(show_job)"
if [ -z "$CONTROL" ]; then
  slurmd=$(pgrep -of '^slurmd -D -N n1') && kill -STOP "$slurmd" || no_setup # only this script's processes are in sight
fi
scontrol update nodename=n1 state=down reason='Not responding' || no_setup
within 120 job_said 'launch 2|gave up|requeueing' || no_setup "$(show_job)"
touch go
within 120 job_said 'the job finished|gave up|requeueing'
show_job
job_said 'the job finished|requeueing' && right "the job went on without n1"
wrong "the job did not go on, though the spare n3 was idle"

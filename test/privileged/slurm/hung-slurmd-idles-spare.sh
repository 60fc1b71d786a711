#!/bin/bash
# One node's slurmd hangs, while its agent lives on. After the next crash, no step can start there, and srun names the node each time.
# A spare is free. The flags are those of job.sbatch, and SlurmdTimeout is Slurm's default of 300 s.
# Wrong: Kedge takes it for an outage of the controller, waits, and gives up the allocation. Right: the spare takes over, and the job finishes.
# Takes about 60 s.
# CONTROL=1 leaves slurmd alone.
. "$(dirname "$0")/../../lib/lib.sh" slurm
start_slurm 4; stepper_job; export SLURM_MPI_TYPE=none
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue --node-wait 1m -- srun ./stepper 2 5'
await job_said 'saved step 2'
daemon=$(pgrep -f '^slurmd -D -N n1'); first_at_exit "kill -CONT $daemon"
control || kill -STOP "$daemon"
began=$SECONDS; kill -9 "$(pgrep -x stepper | tail -n 1)"; sleep 1; touch go
within 240 job_said 'the job finished|stopped, to be|gave up|requeueing'
show_job | grep -v '^srun: Job step\|slurmstepd'
job_said 'the job finished' || wrong "after $((SECONDS - began)) s: $(grep 'kedge run' job.out | tail -n 1 | cut -c25-220)"
right "the job finished after $((SECONDS - began)) s"

#!/bin/bash
# A chain's job has the whole machine, so its successor cannot start before it has stopped. Its store is slow.
# Right (shrinking.md): it shrinks, and the successor resumes with all six nodes.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm shrinking
submit --nodes=6 --exclusive --wrap 'echo "job $SLURM_JOB_ID has $SLURM_JOB_NUM_NODES nodes"; exec kedge run --chain --successors 1 --shrink 2 -- srun ./stepper 1 2'
within 120 job_said 'saved step 1' || no_setup "$(show_job)"
is_queued() { [ -n "$(squeue -h -t PENDING)" ]; }
within 100 is_queued || no_setup "no successor: $(show_job)"
scancel --batch --signal=USR1 "$J"
within 60 has_shrunk || wrong "the job has $(nodes_of_job) nodes: $(show_job)"
touch go; store_speeds_up
within 110 job_said 'the job finished' || wrong "the chain has not gone on: $(squeue; show_job)"
show_job
job_said 'from step 1' && [ "$(grep -c '^job .* has' job.out)" = "$(grep -c '^job .* has 6 nodes' job.out)" ] || wrong "a later job is smaller, or has lost a step"
right "the successor had all six nodes"

#!/bin/bash
# An allocation's only checkpoint is the one at its deadline, and its links are slow, so that save is still open when the job is offered to its keepers.
# Wrong: the keepers get it and drain it, but the job says "it saved no checkpoint", and is not requeued.
# Right (keeper-job.md: "The large job ends with 75, and is requeued"). With CONTROL=1 the links are fast.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 65 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build counted-steps.c job/model
RACK=1 start_slurm 4
export SLURM_MPI_TYPE=none
seq 1 >steps; touch finish
submit --nodes=2 --exclusive --wrap 'kedge run -- srun ./model 262144'
await job_said 'the job finished'; await job_ended; rm finish
submit --nodes=2 --exclusive --nodelist='n[0-1]' --wrap 'exec kedge run --requeue --deadline 60s -- srun ./model 262144'; large=$J
await job_said 'from step 1'
submit --nodes=2 --exclusive --wrap 'exec kedge run --as-keepers'; J=$large
await job_said 'keepers of .* stand by'
control || for n in n0 n1; do tc qdisc add dev $n root tbf rate 400kbit burst 32k latency 50ms || no_setup "no tc"; done
within 200 eval 'job_said "handing the job over" || job_ended'
control || for n in n0 n1; do tc qdisc del dev $n root; done
within 200 eval 'job_ended || job_said requeueing' || no_setup "$(show_job)"
within 30 job_said 'the store has all'
show_job
job_said requeueing || wrong "step $(steps durable | awk '{ print $NF }') is durable, and the job is $(job_state): $(grep -o 'it saved no checkpoint[^.]*' job.out)"
right "the job was requeued"

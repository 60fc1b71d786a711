#!/bin/bash
# A job of five nodes has --no-kill. Its first node loses power together with the two that Kedge has chosen to guard it.
# Wrong: Slurm gives the three up, and nobody requeues the job. It holds its other nodes, idle, until its time limit.
# Right: the job is requeued. With CONTROL=1 the first node dies with the two others.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 5
export SLURM_MPI_TYPE=none
submit --nodes=5 --wrap 'exec kedge run --spares 1 --requeue -- srun ./stepper 3 4'
await job_said 'saved step 3'
others=$(squeue -h --steps -j "$J" -o '%j %N' | sed -n 's/^kedge-guard //p' | xargs -rn 1 scontrol show hostnames | tr -d n | head -n 2)
control && others=$(seq 4 | grep -vxF "$others")
for node in 0 $others; do node_off "$node"; done
for node in 0 $others; do scontrol update nodename="n$node" state=down reason=off || no_setup "scontrol"; done
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
within 60 requeued || wrong "a minute after Slurm gave up its first node, the job is $(job_state) on $(squeue -h -j "$J" -o %N) with no script"
right "the job was requeued"

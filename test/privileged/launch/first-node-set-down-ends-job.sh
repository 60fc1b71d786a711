#!/bin/bash
# An administrator sets a Slurm job's first node down while that node still runs, as for a fault in its memory. The job has --no-kill and --requeue.
# Wrong: the job ends as FAILED, with no drain and no requeue.
# Right (run.md): when Slurm gives up the first node, Kedge requeues the job. With CONTROL=1 the node loses power first.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none KB=1024
submit --nodes=3 --wrap "kedge run -- srun $T/rank 1 && exec kedge run --agent --drain-rate=50KB/s -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
! control || node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
decided() { sleep 0.5; requeued || job_ended; }
within 300 decided
show_job
requeued || wrong "the job is $(job_state), and was not requeued; the store has step $(steps durable --store-only), and step 3 was saved"
right "the job was requeued"

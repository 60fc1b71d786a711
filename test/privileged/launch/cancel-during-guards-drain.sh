#!/bin/bash
# A Slurm job's first node loses power. While the guards drain, the user cancels the job.
# Wrong: a guard, which outlives the signal, requeues it.
# Right: it stays cancelled. With CONTROL=1 it is cancelled with its first node well.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none KB=1024
submit --nodes=3 --wrap "kedge run -- srun $T/rank 1 && exec kedge run --agent --drain-rate=20KB/s -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
if ! control; then
  node_off 0
  scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
  sleep 15 # not for the verdict: a guard looks only after 10 s
fi
scancel "$J"
within 200 job_ended || no_setup "$(show_job)"
[ "$(job_state)" = CANCELLED ] || wrong "the job is $(job_state)"
right "the job stays cancelled"

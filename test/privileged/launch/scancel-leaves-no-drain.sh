#!/bin/bash
# A Slurm job has saved step 3, which its store can take in about 8 s. It gets a plain `scancel`, after which Slurm waits 60 s before it kills.
# Wrong: the agents end at Slurm's SIGTERM, so nothing is drained. A next allocation on other nodes has only step 1.
# Right: step 3 is durable when the job has ended. CONTROL=1 signals only the script.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
MORE_CONF=KillWait=60 RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none KB=2048
submit --nodes=2 --wrap "exec kedge run --stop-wait 1s --agent --drain-rate=500KB/s -- srun $T/rank 1 durable 3 touchsaved awaitnever"
await test -e saved
scancel $(control && echo --batch --signal=TERM) "$J" || no_setup "scancel"
await job_ended
show_job
[[ $(steps durable) == *3 ]] && right "step 3 is durable"
wrong "step 3 was saved, and after scancel the store has only step $(steps durable)"

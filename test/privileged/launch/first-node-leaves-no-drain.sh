#!/bin/bash
# A Slurm job has saved step 3, which its store needs a minute to take. Its first node loses power, and `kedge run` with it.
# Wrong: the job is requeued at once, though the other nodes have all of step 3. A next allocation on other nodes has only step 1.
# Right: step 3 is durable when the job is requeued. With CONTROL=1 the node dies only then.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none KB=1024
submit --nodes=3 --wrap "kedge run -- srun $T/rank 1 && exec kedge run --agent --drain-rate=50KB/s -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
! control || await holds list "any(c['step'] == 3 and c['state'] == 'durable' for c in j)"
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
within 300 requeued || wrong "the job was not requeued"
show_job
[[ $(steps durable --store-only) == *3 ]] && right "step 3 is durable"
wrong "step 3 was saved, and after the requeue the store has only step $(steps durable --store-only)"

#!/bin/bash
# A model's allocations have become too short for one step. It saves at the top of its loop, so once as it resumes, and again when advised to stop.
# Wrong: two checkpoints of the restored step count as progress, so the job is requeued again and again, and --notify hears nothing.
# Right (slurm.md: "An allocation that saves no later step is not requeued, and Kedge tells you"). With CONTROL=1 it saves only at the stop.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed 's/if (advice & KEDGE_STOP_NOW) break;/if (advice \& KEDGE_STOP_NOW) { kedge_checkpoint(k, step, KEDGE_REQUIRED); break; }/' "$PROGRAMS/slurm-stepper.c" >stuck.c
control || sed -i 's/^  for (long step = from.step/  kedge_checkpoint(k, from.step, KEDGE_REQUIRED);\n&/' stuck.c
build ./stuck.c job/stepper
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
submit --nodes=2 --wrap 'exec kedge run --requeue --deadline 12s --notify "echo \$KEDGE_EVENT >>told" -- srun ./stepper 2 9'
barren() { grep -c '^from step 2' job.out; }
is_settled() { [ -s told ] || (($(barren) > 2)) || { [ "$(job_state)" = PENDING ] && sleep 5 && scontrol update JobId="$J" StartTime=now; false; }; }
await job_said 'saved step 2'
within 200 is_settled || no_setup "$(squeue; show_job)"
show_job
[ -s told ] && right "after $(barren) such allocation, the user has heard: $(cat told)"
wrong "$(barren) allocations in a row have begun at step 2, and nobody is told"

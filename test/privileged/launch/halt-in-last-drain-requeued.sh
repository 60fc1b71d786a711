#!/bin/bash
# A job with --requeue has stopped at the warning of its time limit, and is in its last drain, which at full size takes a good part of an hour.
# Here the store takes no checkpoint until the user has given `kedge halt`.
# Wrong: the halt is refused, or the job is requeued all the same, and goes on in the next allocation.
# Right: it is not requeued. CONTROL=1 halts it before any warning.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc e2fsprogs.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
install -dm 700 "$S/checkpoints" && chattr +i "$S/checkpoints" || no_setup "the store's checkpoints cannot be held up"
first_at_exit 'chattr -i "$S/checkpoints"'
submit --nodes=2 --wrap 'exec kedge run --requeue -- srun ./stepper 3 9'
await job_said 'saved step 3'
control || { scancel --batch --signal USR1 "$J"; await job_said 'draining checkpoint'; }
kedge halt || wrong "the halt was refused: $(show_job)"
chattr -i "$S/checkpoints"
within 120 job_ended || no_setup "$(show_job)"
show_job
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 0 ] || wrong "the halt succeeded, and the job was requeued"
control || job_said 'got a signal.*and then asked by' || wrong "the log does not say that a halt has called the requeue off"
right "the job was not requeued"

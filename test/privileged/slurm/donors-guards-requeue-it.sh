#!/bin/bash
# A job with --requeue has handed over to one with --take-over. Its `kedge run` is killed while its nodes still stay. Later the user halts the heir.
# Wrong: the guards requeue the donor, and it runs the halted job on. Right (run.md, slurm.md): nothing runs after a halt. With CONTROL=1 nothing is killed.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm 6
export KEDGE_AGENT_DRAIN_RATE=1MB/s
printf '#!/bin/sh\n[ "$SLURM_JOB_ID" = 1 ] || { touch starting; until [ -e resume ]; do sleep 0.1; done; }\nexec ./stepper $((2 * SLURM_JOB_ID)) 99\n' >model; chmod +x model
submit --nodes=3 --exclusive --wrap "exec kedge run --requeue --shrink never -- srun ./model"
await job_said "saved step 2"; await guards 2
donor=$(pgrep -of "^kedge run ")
submit --nodes=3 --exclusive --wrap "exec kedge run --requeue --take-over --shrink never -- srun ./model"
await test -e starting; await job_said "these nodes stay"
control || kill -KILL "$donor" || no_setup "the donor has gone"
control || J=1 within 100 job_ended
touch resume
await job_said "saved step 4"
J=1 await job_ended
squeue -t all
op halt || no_setup "no halt"
within 200 job_ended || no_setup "$(show_job)"
scontrol update JobId=1 StartTime=now # only shortens the pause
within 100 eval '[ "$(launches)" -gt 2 ] || is_empty' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
[ "$(launches)" = 2 ] || wrong "the donor was requeued, and runs the halted job on"
right "the halted job stays stopped"

#!/bin/bash
# A job with --requeue has drained for a warning. Its agents have ended, its `scontrol requeue` is slow, and its first node is set down.
# Wrong: the guards have left with the agents, so the job ends as FAILED. Right (docs/reference/slurm.md): it is requeued. With CONTROL=1 nothing is slow or lost.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
mkdir bin
printf '#!/bin/sh\n[ "$1 $(hostname)" != "requeue n0" ] || { touch asked; %s; }\nexec %s "$@"\n' "$(control && echo : || echo sleep 300)" "$(command -v scontrol)" >bin/scontrol; chmod +x bin/scontrol
PATH=$PWD/bin:$PATH submit --nodes=3 --wrap 'exec kedge run --requeue -- srun ./stepper 2 9'
await job_said 'saved step 2'
scancel --batch --signal=USR1 "$J"
await test -e asked
control || scontrol update nodename=n0 state=down reason=off || no_setup scontrol
is_requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" != 0 ]; }
within 120 eval 'is_requeued || job_ended'
show_job
is_requeued || wrong "the job is $(job_state), and was not requeued"
right "the job was requeued"

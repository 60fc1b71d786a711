#!/bin/bash
# A job has handed over, and its first node dies while its nodes still stay. Slurm gives that node up once the heir is running.
# Wrong: the old guards give the healthy heir a last drain, after which it refuses to pin what it saves. Right: it takes pins. With CONTROL=1 no node dies.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
build counted-steps.c job/counted
RACK=1 start_slurm 7
printf '#!/bin/sh\n[ "$SLURM_JOB_ID" = 1 ] || { touch starting; until [ -e resume ]; do sleep 0.1; done; }\nexec ./counted 65536\n' >model; chmod +x model
export KEDGE_AGENT_DRAIN_RATE=100KB/s
seq 1 >steps
submit --nodes=4 --exclusive --nodelist='n[0-3]' --wrap "exec kedge run --requeue --shrink never -- srun -n3 -N3 ./model"
await job_said "saved step 1"; await guards 3
submit --nodes=3 --exclusive --wrap "exec kedge run --requeue --take-over --shrink never -- srun ./model"
await test -e starting; await job_said "these nodes stay"
control || node_off 0
touch resume; seq 3 >steps
await job_said "saved step 3"
control || scontrol update nodename=n0 state=down reason=off
J=1 within 200 job_ended || no_setup "$(squeue; show_job)"
seq 4 >steps; await job_said "saved step 4"
op pin --step 4 --timeout 60s >pin.out 2>&1; pinned=$?
show_job; squeue -t all; cat pin.out
! grep -q 'last drain' pin.out || wrong "the running heir refuses a pin: $(cat pin.out)"
[ $pinned = 0 ] || no_setup "$(cat pin.out)"
right "the heir takes pins"

#!/bin/bash
# The first node of a chain dies. The user halts the job, and once that has returned, submits the script again.
# Wrong: the guards date the end of the chain by their own verdict, so the new job exits as it starts. Nobody is told.
# Right (queue.md): "A job that you submit afterwards begins a new chain". With CONTROL=1 it is submitted once the old job has gone.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 65 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm 5
printf '#!/bin/sh\nexec kedge run --chain --notify "echo \\$KEDGE_EVENT >>told" -- srun ./stepper 2 4\n' >job.sh
submit --nodes=4 --exclusive job.sh
await job_said 'saved step 2'; await guards 3
node_off 0
await op halt --timeout 10s
sleep 2 # Slurm gives times in whole seconds
first=$J
control || submit --nodes=4 --exclusive job.sh
sleep 2
scontrol update nodename=n0 state=down reason=off
J=$first within 200 job_ended || no_setup "$(squeue; show_job)"
! control || { sleep 2; submit --nodes=4 --exclusive job.sh; }
within 200 eval '[ "$(launches)" -gt 1 ] || is_empty' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
[ "$(launches)" -gt 1 ] || wrong "the job that was submitted after the halt did not run, and --notify has heard: '$(cat told 2>/dev/null)'"
right "it began a new chain"

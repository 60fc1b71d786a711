#!/bin/bash
# The user runs `kedge halt` on a chain, and once that has returned, submits the script again. The model is still in a long step.
# Wrong: the new job exits with 75 as it starts, and nobody is told. The end of the chain is dated by the model's exit, and not by the halt.
# Right (docs/reference/queue.md): "A job that you submit afterwards begins a new chain". With CONTROL=1 it is submitted once the old job has gone.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
printf '#!/bin/sh\n./stepper 2 4 || exit\nuntil [ -e leave ]; do sleep 0.1; done\n' >model; chmod +x model
printf '#!/bin/sh\nexec kedge run --chain -- srun ./model\n' >job.sh
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
submit --nodes=2 --exclusive job.sh
await job_said 'saved step 2'
op halt || no_setup halt; await job_said 'kedge halt'
control && { touch leave; await is_empty; }
submit --nodes=2 --exclusive job.sh
sleep 2 # Slurm gives times in whole seconds
touch leave
await job_said 'stopped'
touch go
await is_empty
show_job
job_said 'saved step 4' || wrong "the job that was submitted afterwards did not run the model"
right "it began a new chain"

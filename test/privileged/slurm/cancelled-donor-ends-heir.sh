#!/bin/bash
# A chain's job has handed over, and its heir is starting the model. The user cancels the old job, which seems to be idle.
# Wrong: that ends the chain, and cancels the heir.
# Right (queue.md: only `scancel` "of the job that runs the model" ends it): the heir goes on. With CONTROL=1 nothing is cancelled.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 4
export SLURM_MPI_TYPE=none
printf '#!/bin/sh\n[ "$SLURM_JOB_ID" = 1 ] || { touch starting; until [ -e resume ]; do sleep 0.1; done; }\nexec ./stepper $((2 * SLURM_JOB_ID)) 99\n' >model; chmod +x model
printf '#!/bin/sh\nexec kedge run --chain $([ "$SLURM_JOB_ID" != 1 ] || echo --chain-ahead 12h) -- srun ./model\n' >job.sh
scontrol update nodename='n[2-3]' state=drain reason=busy
submit --nodes=2 --exclusive job.sh
await job_said 'saved step 2'
await holds list "j[-1]['step'] == 2 and j[-1]['state'] == 'durable'"
scontrol update nodename='n[2-3]' state=resume
await test -e starting
if ! control; then
  # The old job leaves as soon as the heir's leader lets it, so that is held up for a moment.
  mapfile -t agents < <(pgrep -f '^[^ ]*kedge agent .*slurm-2[.]') # only this script's processes are in sight
  kill -STOP "${agents[@]}"; scancel 1
  within 2 job_said 'cancelled Slurm job'
  kill -CONT "${agents[@]}"
  await job_ended
fi
touch resume
within 120 eval 'job_said "saved step 4" || [ -z "$(squeue -h -j 2 -o %i)" ]'
show_job; squeue -t all
job_said 'saved step 4' && [ "$(squeue -h -j 2 -o %T)" = RUNNING ] || wrong "the heir is $(squeue -h -t all -j 2 -o %T)"
right "the heir goes on"

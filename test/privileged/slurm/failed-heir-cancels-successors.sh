#!/bin/bash
# A chain has three successors. The first takes the job over, cannot start the model on its nodes, and gives the job back. The second starts on those nodes at once.
# Wrong: it reads the first one's last word as the job's own. It ends the chain, and cancels the third, while the old allocation goes on with the job.
# Right (chains.md: "The old nodes launch the job again"; queue.md): the chain has not ended, so successors stay. With CONTROL=1 the second starts a little later.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 4
export SLURM_MPI_TYPE=none
printf '#!/bin/sh\n[ "$SLURM_JOB_ID" != 2 ] || { until [ -e fail ]; do sleep 0.1; done; exit 1; }\nexec ./stepper 2 9\n' >model; chmod +x model
printf '#!/bin/sh\nexec kedge run --chain --successors 3 --chain-ahead 12h -- srun ./model\n' >job.sh
scontrol update nodename='n[2-3]' state=drain reason=busy
submit --nodes=2 --exclusive job.sh
await eval '[ "$(grep -c "submitted Slurm job" job.out)" = 3 ]'
await job_said 'saved step 2'
! control || scontrol hold 3,4
scontrol update nodename='n[2-3]' state=resume
await job_said 'these nodes stay until it has resumed'
old=$(pgrep -of '^kedge run ') # only this script's processes are in sight
# The old allocation needs some seconds to take the job back. It is held up, so that the second successor always comes before that.
control || kill -STOP "$old"
touch fail
await job_said 'The job goes back to'
has_decided() { job_said 'does not go on|requeueing' || [ "$(grep -c 'starting agents' job.out)" -gt 2 ]; }
control || within 120 has_decided
kill -CONT "$old"
launches_of_old() { job_said 'the hand-over has failed' && sed -n '/the hand-over has failed/,$p' job.out | grep -q 'from step'; }
await launches_of_old
! control || { scontrol release 3,4; within 60 job_said 'handing the job over to slurm-3|requeueing|does not go on'; }
show_job | grep -v srun; squeue -t all
! job_said 'its chain does not go on here' || wrong "the job runs on, but its successors are $(squeue -h -t all -j 3,4 -o %T | xargs)"
right "the successors stay"

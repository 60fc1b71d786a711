#!/bin/bash
# The user sends SIGUSR1 to a watched program's own step, with `scancel --signal=USR1 JOB.STEP`. The program leaves for it with 0, at step 3 of 9.
# Wrong: `kedge run` says "the job finished" and exits with 0.
# Right: any other status. CONTROL=1 signals `kedge run` too.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
cat >model <<'M'
trap 'exit 0' USR1
for step in 1 2 3; do [ $SLURM_PROCID != 0 ] || echo $step >restart.$step; done
touch held.$SLURM_PROCID
while :; do sleep 0.1; done
M
submit --nodes=2 --wrap "exec kedge run --watch 'restart.{step}' --start-from none --check 2 -- srun sh model"
await test -e held.0 -a -e held.1
step=$(squeue -h --steps -j "$J" -o '%i %j' | awk '$2 !~ /^(kedge-|batch|extern)/ { print $1 }')
if control; then
  scancel --batch --signal=USR1 "$J" || no_setup "scancel"
  await job_said 'stopping'
fi
scancel --signal=USR1 "$step" || control || no_setup "scancel $step: $(show_job)"
await job_ended
show_job
! job_said 'the job finished' || wrong "it was called finished at step 3 of 9"
right "it was not called finished"

#!/bin/bash
# A script runs two models in turn. The second gets SIGUSR1 through its own step before it has opened Kedge, and exits with 0.
# It makes the same calls as the monitor of warned-helper-bars-finish, but is not declared as a helper. The environment cannot declare that.
# Wrong: the job is called finished. Right: status 75. With CONTROL=1 there is no signal, and the status is 0.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build slurm-stepper.c stepper
cat >second <<'M'
trap 'exit 0' USR1
echo "$SLURM_JOB_ID.$SLURM_STEP_ID" >step
until [ -n "$CONTROL" ]; do sleep 0.1; done
M
cat >script <<'M'
set -e
export KEDGE_LAUNCH_HELPER=1
kedge launch -- srun -n 2 ./stepper 99 3
kedge launch -- srun -n 1 sh second
M
sbatch -n 2 -o out --wrap "$run -- bash script; echo status \$?" || no_setup "sbatch"
await test -s step
control || scancel --signal=USR1 "$(cat step)" || no_setup "scancel"
await grep -s ^status out; cat out
control || grep -q '^status 75' out || wrong "the second model left for a signal, and the job ended with $(grep ^status out)"
! control || grep -q '^status 0' out || wrong "$(grep ^status out) with no signal"
right "$(grep ^status out)"

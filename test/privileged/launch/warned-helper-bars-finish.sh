#!/bin/bash
# A script starts a monitor beside its model, with `kedge launch --helper`. Once the model has finished, it ends the monitor with `scancel --signal=USR1 JOB.STEP`, and that exits with 0.
# Wrong: the finished job is called stopped, with status 75, at every run.
# Right: status 0. With CONTROL=1 the script ends the monitor through a file.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build slurm-stepper.c stepper
cat >monitor <<'M'
trap 'exit 0' USR1
echo "$SLURM_JOB_ID.$SLURM_STEP_ID" >step
until [ -e enough ]; do sleep 0.1; done
M
cat >script <<'M'
set -e
rm -f step enough
kedge launch --helper -- srun --overlap -n 1 sh monitor &
until [ -s step ]; do sleep 0.1; done
kedge launch -- srun --overlap -n 2 ./stepper 99 3
if [ -n "$CONTROL" ]; then touch enough; else scancel --signal=USR1 "$(cat step)"; fi
wait
M
sbatch -n 2 -o out --wrap "$run -- bash script || $run -- bash script; echo status \$?" || no_setup "sbatch"
await grep -s ^status out; cat out
grep -q 'saved step 3' out || no_setup "the model did not run"
grep -q '^status 0' out || wrong "the model has finished, and the second run too ends with $(grep ^status out)"
right "the job finished"

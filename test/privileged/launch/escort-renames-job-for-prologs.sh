#!/bin/bash
# A job named ocean has a task prolog that chooses its directory by SLURM_JOB_NAME. Its srun is run by itself, and then under `kedge run`.
# Wrong: under `kedge run` the prolog sees the program's name, so the results go to another directory, with status 0.
# Right: both write to results/ocean. With CONTROL=1 srun is given -J ocean.
# Needs: slurm-wlm munge iproute2 util-linux procps.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
cat >prolog <<'M'
#!/bin/sh
mkdir -p "results/$SLURM_JOB_NAME"
echo "export RESULTS=results/$SLURM_JOB_NAME"
M
cat >model <<'M'
#!/bin/sh
echo 42 >"$RESULTS/$1"
M
chmod +x prolog model
step="srun ${CONTROL:+-J ocean} --task-prolog=$T/prolog ./model"
sbatch -J ocean -o out --wrap "$step alone; $run -- $step escorted; echo status \$?" || no_setup "sbatch"
await grep -s ^status out; cat out
[ -e results/ocean/alone ] || no_setup "the step did not run"
[ -e results/ocean/escorted ] || wrong "$(grep ^status out), and the result is $(find results -name escorted)"
right "the prolog saw the job's name"

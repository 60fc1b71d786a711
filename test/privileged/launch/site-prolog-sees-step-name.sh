#!/bin/bash
# The site's TaskProlog chooses a directory by SLURM_JOB_NAME. A job named ocean runs its srun by itself, under `kedge run`, and through `kedge launch`.
# Wrong: under Kedge the prolog sees the program's name, so the results go to another directory, with status 0.
# Right: all write to results/ocean. With CONTROL=1 srun is given -J ocean.
# Needs: slurm-wlm munge iproute2 util-linux procps.
MORE_CONF=TaskProlog=$INSIDE/prolog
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
step="srun ${CONTROL:+-J ocean} ./model"
sbatch -J ocean -o out --wrap "$step alone; $run -- $step direct; $run -- sh -ec 'kedge launch -- $step launched'; echo status \$?" || no_setup "sbatch"
await grep -s ^status out; cat out
[ -e results/ocean/alone ] || no_setup "the step did not run"
[ -e results/ocean/direct ] && [ -e results/ocean/launched ] || wrong "$(grep ^status out), and the results are $(find results -type f -printf '%p ')"
right "the prolog saw the job's name"

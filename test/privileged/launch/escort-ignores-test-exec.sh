#!/bin/bash
# A site has LaunchParameters=test_exec, so srun itself finds a program on its own PATH. The job gives srun --export=OMP_NUM_THREADS=1, so its tasks have no PATH.
# Wrong: the srun works by itself, but under `kedge run` no launch finds the program.
# Right: it works in both. With CONTROL=1 srun exports all variables.
# Needs: slurm-wlm munge iproute2 util-linux procps.
MORE_CONF=LaunchParameters=test_exec
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
mkdir bin; cp /bin/touch bin/model; PATH=$PATH:$T/bin
step="srun --export=${CONTROL:+ALL,}OMP_NUM_THREADS=1 model"
sbatch -o out --wrap "$step alone; $run --max-failures 1 -- $step escorted; echo status \$?" || no_setup "sbatch"
await grep -s ^status out; cat out
[ -e alone ] || no_setup "the step did not run"
[ -e escorted ] || wrong "the program was not started, and the job ended with $(grep ^status out)"
right "the program was found"

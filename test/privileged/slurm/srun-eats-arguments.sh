#!/bin/bash
# srun also finds a program in the working directory (`srun model`), or in that of --chdir (`srun --chdir=run ./model`).
# kedge run looks only on PATH and from its own directory, finds no program, and so takes the model's arguments for srun's.
# It deletes those that look like -n, -N, -m or -mANYTHING. The model runs with its defaults, and the job exits with 0.
#
# Right (run.md "Kedge gives it the hosts"): the model gets the arguments that it gets without Kedge, or the command is refused.
# CONTROL=1 writes ./model.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir -p "$T/job/run"
start_slurm 2
cd "$T/job" || no_setup
printf '#!/bin/sh\n[ $SLURM_PROCID != 0 ] || echo "model got: $*"\n' >model; chmod +x model; cp model run/ocean
one="srun -n 2 model"; two="srun -n 2 --chdir=run ./ocean"
[ -z "$CONTROL" ] || { one="srun -n 2 ./model"; two="srun -n 2 --chdir=run $PWD/run/ocean"; }
args="-m implicit -N 2 --days 30"
new_store one; new_store two
sbatch -Q -o job.out --nodes=2 --exclusive --wrap "$one $args >plain; $two $args >>plain
  kedge run --store one -- $one $args >kedged; a=\$?; kedge run --store two -- $two $args >>kedged; echo status \$a \$?" || no_setup
within 120 grep -qs '^status' job.out
cat job.out; tail plain kedged
grep -q '^status' job.out && [ "$(grep -c "got: $args" plain)" = 2 ] || no_setup
grep -v "got: $args" kedged | grep -q got || right "no model ran with other arguments"
wrong "the model ran without some of its arguments; $(grep '^status' job.out)"

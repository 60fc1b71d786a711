#!/bin/bash
# A job with a remembered set-up loses a node under Slurm, and its input has changed meanwhile. Right: all ranks recall it, the spare's too.
# SCRIPT=1 starts srun from a script, whose steps have Slurm's run IDs.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
build weights.c
mkdir "$T/job"
start_slurm 4
cd "$T/job" || no_setup
echo 1 >input; touch hold
command='srun ../model'
[ -z "${SCRIPT:-}" ] || command="sh -ec 'KEDGE_INPUT=one kedge launch srun ../model'"
new_store
HOLD=2 sbatch -Q -o job.out --nodes=4 --ntasks-per-node=2 --no-kill --exclusive --wrap "kedge run --store $S --spares 1 -- $command; echo status \$?" || no_setup
is_spread() { op events | grep -q 'held in two domains'; }
have_said() { [ "$(grep -c "^launch $1" job.out)" -ge 6 ]; }
await test -e held-1-0
within 110 is_spread || wrong "it is not remembered: $(cat job.out)"
echo 2 >input; node_off 1
within 110 have_said 2 || wrong "no relaunch: $(cat job.out)"
rm hold
await grep -q '^status' job.out
grep -q '^status 0' job.out && have_said '2 rank . recalled 1 ' || wrong "$(cat job.out)"
right "the spare has recalled the lost node's set-up"

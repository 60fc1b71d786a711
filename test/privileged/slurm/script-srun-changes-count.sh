#!/bin/bash
# A job has `--nodes=3 --ntasks=5`, and its script caps the nodes with `srun --ntasks-per-node=2`. Slurm starts the job's 5 tasks, and so did Kedge.
# Since 11234c9b it starts 6, says nothing, and exits with 0. (PER=1 starts 3, so two tasks' work is left undone. PER=4 does not start.)
# Right (run.md "Each srun in it is spread over the nodes"): as many ranks as without Kedge. CONTROL=1 leaves the option out.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
finish() { within 120 grep -qs '^status' job.out; cat job.out; }
option=--ntasks-per-node=${PER:-2}; [ -z "$CONTROL" ] || option=
printf '#!/bin/bash -e\nkedge launch -- srun %s printenv SLURM_PROCID >$1\n' "$option" >model.sh; chmod +x model.sh
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --ntasks=5 --exclusive --wrap './model.sh plain; kedge run --store checkpoints -- ./model.sh kedged; echo status $?' || no_setup
finish
grep -q '^status' job.out && [ "$(wc -l <plain)" = 5 ] || no_setup
[ "$(wc -l <kedged)" = 5 ] && right "5 ranks"
wrong "$(grep '^status' job.out), with $(wc -l <kedged) ranks for Slurm's 5"

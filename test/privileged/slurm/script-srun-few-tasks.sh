#!/bin/bash
# In a job of three nodes and six tasks, a script starts two tasks of two cores each, and one task on the second node.
# Wrong: under kedge run the first does not start, and the second runs on the first node.
# Right: both run where they do without Kedge. CONTROL=1 starts a task on each node instead.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
finish() { within 120 grep -qs '^status' job.out; cat job.out; }
steps=("-n 2 -c 2" "-n 1 -r 1"); [ -z "$CONTROL" ] || steps=("-N 3 -n 3")
# Slurm may free a step's cores after its srun has returned, and would then place the next elsewhere.
{ echo '#!/bin/bash'; printf 'srun %s printenv SLURMD_NODENAME | sort >>$1\nwhile squeue -h -s -o %%j | grep -qx printenv; do sleep 0.1; done\n' "${steps[@]}"; } >model.sh; chmod +x model.sh
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --ntasks=6 --exclusive --wrap './model.sh plain; kedge run --store checkpoints --max-failures 1 -- ./model.sh kedged; echo status $?' || no_setup
finish
grep -q '^status' job.out && [ "$(wc -l <plain)" = 3 ] || no_setup
cmp -s plain kedged && right "the tasks ran where they do without Kedge"
wrong "they ran on $(xargs <kedged), and not on $(xargs <plain)"

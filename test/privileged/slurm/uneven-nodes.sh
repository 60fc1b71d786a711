#!/bin/bash
# `sbatch --ntasks=5` on nodes of 4 CPUs gets 4 on one node and 1 on the other, as SLURM_TASKS_PER_NODE says. Any job that
# asks for tasks and not for nodes can get such shares. `kedge run` ignores them and spreads the ranks evenly, so
# a node gets more ranks than it has CPUs, with no word.
# Right: the job runs, with no node holding more ranks than Slurm gave it CPUs.
# Needs: slurm-wlm munge iproute2 gcc. CONTROL=1 asks for 8 tasks, which is 4 and 4.
SECOND=1
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build counter.c counter
printf '#!/bin/sh\necho "a rank on $SLURMD_NODENAME"\nexec %s 20\n' $T/counter >model; chmod +x model
printf '#!/bin/bash\necho "CPUs: $SLURM_JOB_CPUS_PER_NODE"\nsrun true && echo srun works\nexec %s\n' "$run --node-wait 30s -- srun $T/model" >job
tasks=5; [ -z "$CONTROL" ] || tasks=8
id=$(sbatch --parsable --ntasks=$tasks -o out job) && within 120 over $id || no_setup "the job did not end: $(cat out)"
grep -v -e 'cpu binding' -e 'counter starts' out | cut -c1-250; grep -q 'srun works' out || no_setup "srun"
second=$(grep -c 'a rank on n1' out)
echo "with $(grep CPUs: out), the job ended as $(state $id), and n1 ran $second ranks"
[ $(state $id) = COMPLETED -a $second = $((tasks - 4)) ] || exit 1

#!/bin/bash
# Slurm suspends the whole job, `kedge run` and the agents included, and resumes it. The time in which nothing could run is
# counted as the ranks' silence, so `kedge run` calls the healthy job hung, kills it, and has it redo its work.
# Right: the job goes on after the resume, in its first launch.
# Needs: slurm-wlm munge iproute2 gcc. CONTROL=1 leaves out the suspension.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build counter.c counter
printf '#!/bin/bash\nexec %s\n' "$run --hang-after 15s -- srun -n 1 $T/counter 3" >job
id=$(TENTHS=60 EVERY=1 sbatch --parsable --time=60 -o out job) || no_setup sbatch
within 120 grep -qs 'counter starts' out || no_setup "the job did not start"
sleep 6.2
[ -n "$CONTROL" ] || { scontrol suspend $id && sleep 25 && scontrol resume $id; } || no_setup "suspend"
within 120 over $id || no_setup "the job did not end"
cat out
echo "a job with steps of 6 s and --hang-after 15s was launched $(grep -c 'counter starts' out) times, and ended as $(state $id)"
[ $(grep -c 'counter starts' out) = 1 -a "$(state $id)" = COMPLETED ] || exit 1

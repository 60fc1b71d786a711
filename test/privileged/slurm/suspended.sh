#!/bin/bash
# Slurm does not count the time for which a job is suspended (scontrol suspend, or PreemptMode=SUSPEND,GANG), and moves
# the job's end when it resumes. `kedge run` wakes with the old end, which has passed, and acts on it before it has asked
# again. It stops the job and exits with 75, with nearly all of the time limit unused.
# Right: the job goes on after the resume, and finishes.
# Needs: slurm-wlm munge iproute2 gcc. CONTROL=1 suspends it for 5 s, which is not past the old end.
# Takes about 90 s.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build counter.c counter
printf '#!/bin/bash\nexec %s\n' "$run -- srun -n 1 $T/counter 200" >job
id=$(sbatch --parsable --time=1 -o out job) || no_setup sbatch
within 120 grep -qs 'counter starts' out || no_setup "the job did not start"
sleep 3
scontrol suspend $id || no_setup "suspend"
if [ -z "$CONTROL" ]; then sleep 65; else sleep 5; fi
scontrol resume $id
left=$(squeue -h -j $id -o %L)
within 120 over $id || no_setup "the job did not end"
cat out
echo "resumed with $left left for 20 s of work; the job ended as $(state $id), $(scontrol -o show job $id | grep -o ' ExitCode=[0-9]*')"
[ "$(state $id)" = COMPLETED ] || exit 1

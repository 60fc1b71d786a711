#!/bin/bash
# In Slurm, `kedge rehearse` confines the tasks through a script named srun, which it writes under the working directory and
# puts first in PATH. On a file system that is mounted noexec, a search of PATH passes over that script with no error. The
# real srun then starts the tasks with no guard, and they write over the real job's files. The verdict does not mention it.
# Right: the real file is unchanged, because the write is denied or the rehearsal refuses to start and says why.
# Needs: slurm-wlm munge iproute2 gcc, Landlock. CONTROL=1 mounts the working directory without noexec.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build counter.c counter
mkdir scratch results; echo "a month of results" >results/history
mount --bind scratch scratch; [ -n "$CONTROL" ] || mount -o remount,bind,noexec scratch || no_setup "mount"
printf '#!/bin/sh\n(echo "from the rehearsal" >%s)\nexec %s 60\n' $T/results/history $T/counter >model; chmod +x model
printf '#!/bin/bash\nexec %s\n' "$K rehearse --spares 0 --agent '--domain rack0 --memory 256MiB' -- srun -n 1 $T/model" >job
id=$(EVERY=10 sbatch --parsable --chdir $T/scratch -o $T/out job) && within 140 over $id || no_setup "the job did not end: $(cat out)"
cut -c1-250 out
echo "after the rehearsal ($(scontrol -o show job $id | grep -o 'ExitCode=[0-9]*' | tail -1)), the real file says: $(cat results/history)"
grep -q month results/history || exit 1
[ "$(state $id)" = COMPLETED ] && exit 0
[ -z "$CONTROL" ] && ! grep -q '^panic' out && grep -qiE 'noexec|execut' out || wrong "the rehearsal failed, and not for that reason"

#!/bin/bash
# squeue takes filters from the environment (SQUEUE_PARTITION, SQUEUE_ACCOUNT, SQUEUE_STATES, SQUEUE_USERS...), which
# users keep in their profile and sbatch copies into the job. They apply beside --jobs, so squeue prints nothing for a
# job in another partition, and exits with 0. `kedge run` reads that as "no time limit", and says nothing. So it neither
# stops nor drains nor requeues, and Slurm kills the job at its limit.
# Right: the job is advised to stop before the limit, and is requeued.
# Needs: slurm-wlm munge iproute2 gcc. CONTROL=1 leaves SQUEUE_PARTITION unset.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build counter.c counter
printf '#!/bin/bash\nexec %s\n' "$run --requeue -- srun -n 1 $T/counter 100000" >job
profile=SQUEUE_PARTITION=long; [ -z "$CONTROL" ] || profile=UNRELATED=1
id=$(env $profile EVERY=250 sbatch --parsable --partition=debug --time=1 --requeue --open-mode=append -o out job) || no_setup sbatch
ended() { over $id || grep -q requeueing out 2>/dev/null; }
within 150 ended || no_setup "the job did not end"
cat out
if grep -q 'counter stops' out && grep -q requeueing out; then right "the job was stopped in time, at step $(sed -n 's/^counter stops at step //p' out)"; fi
grep -q 'counter starts' out || no_setup "the job did not start"
wrong "the job was not stopped and requeued: the job ended as $(state $id)"

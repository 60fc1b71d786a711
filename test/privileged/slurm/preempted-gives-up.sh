#!/bin/bash
# Slurm begins a preemption with a GraceTime by sending SIGTERM to the job's steps, and not to its batch script. That ends
# the agents, and `kedge run` hears no signal. A model that answers SIGTERM by leaving with status 0, just as it answers
# KEDGE_STOP_NOW, is taken to have reached its end. `kedge run --requeue` gives up with 70, so the batch job is FAILED
# before Slurm can requeue it, and the campaign stands still until somebody submits it again.
# Right: the job is requeued, as it is if the model dies of the signal.
# Needs: slurm-wlm munge iproute2 gcc. CONTROL=1 runs the model with no handler for SIGTERM.
# Takes about 60 s.
GRACE=60 MORE_CONF=$'PreemptType=preempt/partition_prio\nPreemptMode=REQUEUE'
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build counter.c counter
printf '#!/bin/bash\nexec %s\n' "$run --requeue -- srun -n 1 $T/counter 100000" >job
[ -n "$CONTROL" ] || export ON_TERM=1
id=$(sbatch --parsable --exclusive --time=60 --requeue --open-mode=append -o out job) || no_setup sbatch
within 120 grep -qs 'counter starts' out || no_setup "the job did not start"
sleep 5
sbatch -Q --partition=debug --exclusive -o /dev/null --wrap 'sleep 600' || no_setup "no preemption"
# A requeued job may be COMPLETING for over a minute, if a busy slurmd has missed the order to end it.
requeued() { [ "$(squeue -h -t all -j $id -O RestartCnt | xargs)" = 1 ]; }
ended() { over $id || requeued; }
within 120 ended || no_setup "the job did not end: $(squeue; cat out ctld.log)"
cat out
echo "preempted far from step 100000; the job is $(state $id), and kedge run said: $(grep '^kedge' out | tail -1)"
requeued && ! over $id || exit 1

#!/bin/bash
# A job with `kedge run --requeue` is preempted, with a GraceTime, before this allocation has saved a checkpoint.
# Kedge takes the grace time's end for a time limit that is too short ("it needs a longer allocation", of 12 hours),
# and exits with 75 a few seconds before Slurm would have requeued the job. The job leaves the queue as FAILED.
# With the GROMACS recipe's `-cpt 5`, that is any preemption in the first five minutes of any allocation.
#
# Right (examples/slurm/job.sbatch: "one script for the first run, every restart and every requeue"):
# a preempted job goes back into the queue. The rule against endless requeues is meant for short time limits.
# CONTROL=1 has the model write a set every second, so that one is saved.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3 30
cd "$T/job"
cat >model.sh <<E
echo model runs
while sleep $([ -n "$CONTROL" ] && echo 1 || echo 300); do LC_ALL=C date -u >state.new; mv state.new state.cpt; done
E
new_store checkpoints
J=$(sbatch --parsable -o job.out --open-mode=append --nodes=3 --ntasks-per-node=2 --time=12:00:00 --no-kill --requeue \
  --wrap 'exec kedge run --store checkpoints --spares 1 --requeue --watch state.cpt --start-from none --check 29 -- srun -n 1 sh model.sh') || no_setup
for i in $(seq 480); do grep -qs 'model runs' job.out && break; sleep 0.25; done
sleep 3
sbatch -Q --partition=urgent -o /dev/null --nodes=3 --exclusive --wrap 'sleep 60' || no_setup
for i in $(seq 120); do
  state=$(squeue -h -t all -j "$J" -o %T)
  case $state in RUNNING|SIGNALING|COMPLETING) sleep 1;; *) break;; esac
done
grep '^kedge' job.out
case $state in
  PENDING|REQUEUED) right "the preempted job is in the queue again";;
  RUNNING|SIGNALING|COMPLETING) no_setup "the job was not preempted";;
esac
wrong "the preempted job has left the queue as $state, in spite of --requeue"

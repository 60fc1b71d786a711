#!/bin/bash
# A chain has four jobs in the queue. Its store's file system is read-only for a few seconds, as after an error on a server, just as the first of them starts.
# Wrong: each exits at once, and the next gets the nodes. The whole queue is gone in seconds, and the campaign needs a person.
# Right (queue.md: a successor resumes a job that has stopped): they wait or requeue, as in any other outage. With CONTROL=1 the file system is full instead.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 125 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir scratch; mount -t tmpfs -o size=64m scratch scratch || no_setup "no tmpfs"
RACK=1 start_slurm 2
stepper_job; S=$T/scratch/store; new_store
export KEDGE_STORE=$S SLURM_MPI_TYPE=none
printf '#!/bin/sh\nexec kedge run --chain --successors 3 -- srun ./stepper 2 9\n' >job.sh
submit --nodes=2 --exclusive job.sh
await eval '[ "$(grep -c "submitted Slurm job" job.out)" = 3 ]'
await job_said 'saved step 2'
scontrol update PartitionName=all State=DOWN
scancel --batch --signal=USR1 "$J"
await job_said requeueing; await job_ended
if control; then cat /dev/zero >"$T/scratch/filler"; else await mount -o remount,ro "$T/scratch"; fi
scontrol update PartitionName=all State=UP; scontrol update JobId="$J" StartTime=now
none_is_left() { [ -z "$(squeue -h -o %i)" ]; }
within $(control && echo 20 || echo 120) none_is_left
mount -o remount,rw "$T/scratch"; rm -f "$T/scratch/filler"
resumed() { job_said 'from step [1-9]'; }
within 120 eval 'resumed || none_is_left'
show_job; squeue -t all
resumed || wrong "$(squeue -h -t FAILED -o %i | wc -l) jobs have failed, and none is left"
right "the chain went on"

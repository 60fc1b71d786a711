#!/bin/bash
# A chain's job shrinks for its last drain. Its queued successor starts at once, on an idle node or two and those that were just given back.
# Wrong: it takes those for the job's own, and requeues itself. So it loses its age in the queue and its nodes, as does each further successor.
# Right (queue.md: if the job "is in its last drain", the successor "waits for that, and resumes it"). With CONTROL=1 it gets only other nodes.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm slowfs
slow_store 0 1
stepper_job; S=$T/slow/store; new_store
build counted-steps.c job/model
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=256MiB KEDGE_AGENT_STORE_SLOTS=1 SLURM_MPI_TYPE=none
RACK=1 start_slurm $(control && echo 10 || echo 8)
printf '#!/bin/sh\nexec kedge run --chain --successors 1 -- srun ./model 2097152\n' >job.sh
scontrol update nodename=n7 state=drain reason=other
seq 1 >steps
submit --nodes=5 --exclusive job.sh
await job_said 'saved step 1'
await job_said 'submitted Slurm job [0-9]+ to take over'
next=$(sed -n 's/.*submitted Slurm job \([0-9]*\) to take over/\1/p' job.out)
! control || scontrol update JobId="$next" ExcNodeList='n[0-4]'
scancel --batch --signal=USR1 "$J"
await job_said 'let .* go after'
scontrol update nodename=n7 state=resume
restarts() { squeue -h -t all -j "$next" -O RestartCnt | xargs; }
has_come() { [ "$(restarts)" != 0 ] || [ "$(grep -c 'starting agents' job.out)" -gt 1 ]; }
await has_come
touch "$T/fast"
within 120 eval '[ "$(restarts)" != 0 ] || job_said "from step 2"'
show_job; scontrol show job "$next" | grep -E 'JobState|ExcNode'
[ "$(restarts)" = 0 ] || wrong "the successor went back to the queue: $(grep 'requeueing' job.out | head -n 1)"
right "the successor waited, and resumed the job"

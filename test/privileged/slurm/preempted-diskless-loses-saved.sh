#!/bin/bash
# A job with --diskless agents is preempted with a GraceTime of 40 s, and needs 8 s to drain. Slurm begins the grace time
# with SIGTERM to every step. The agents exit at once, and every saved checkpoint goes with their memory.
#
# Right (run.md: "After a preemption with a GraceTime, the job stops and drains in the time left"; promise 1
# exempts --diskless only from a power cut): the saved step 3 reaches the store.
# CONTROL=1 gives the agents disks.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4 40
export KEDGE_AGENT_DRAIN_RATE=1500KB/s
[ -n "$CONTROL" ] || export KEDGE_AGENT_DISKLESS=true
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue -- srun ./stepper 3 4'
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
id=$(kedge list | awk '$2 == 3 && $3 == "saved" { print $1 }')
[ -n "$id" ] || no_setup "step 3 is not waiting for the store"
sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 100' || no_setup
preempted() { scontrol show job "$J" | grep -q 'PreemptTime=[0-9]'; }
durable() { kedge list 2>/dev/null | grep -qE "^$id +3 +durable"; }
over() { durable || [ "$(grep -c 'from step [0-2]$' job.out)" -gt 1 ] || job_said 'cannot be restored|gave up|requeueing'; }
within 120 preempted || no_setup "the job was not preempted"
durable && no_setup "step 3 was durable before the preemption"
within 60 over
show_job; kedge list
durable && right "the saved checkpoint was drained in the grace time"
wrong "checkpoint $id (step 3) was saved, no node failed, and it is gone"

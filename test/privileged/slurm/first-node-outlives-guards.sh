#!/bin/bash
# The spare dies, which costs nothing. Later the first rack dies. Kedge's two guards were on just those nodes, and
# a lost guard is never replaced, so nobody requeues the job. It holds its last node, empty, until its time limit.
#
# Right (slurm.md: "If that is the first node, Kedge requeues the job"): the job goes back into the queue.
# CONTROL=1 leaves the spare alive.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue -- srun ./stepper 2 4'
within 120 job_said 'saved step 2' || no_setup "$(show_job)"
# Slurm lists a step before its process has started, and the first node has to live until then.
guarded() { local p; for p in $(pgrep -f '^[^ ]*kedge guard '); do grep -qsz '^SLURMD_NODENAME=n2$' "/proc/$p/environ" && return; done; false; }
if [ -z "$CONTROL" ]; then
  node_off 3
  scontrol update nodename=n3 state=down reason='Not responding' || no_setup
  within 90 guarded || echo 'no guard on n2' # time to mend it
fi
node_off 0; node_off 1
scontrol update 'nodename=n[0-1]' state=down reason='Not responding' || no_setup
left() { scontrol show job "$J" | grep -qE 'Restarts=[1-9]|JobState=(PENDING|REQUEUE|COMPLETING)'; }
within 90 left && right "the job was requeued"
show_job; squeue
wrong "the job is still $(job_state), with no script and no ranks"

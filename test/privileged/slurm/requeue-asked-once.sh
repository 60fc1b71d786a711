#!/bin/bash
# Slurm's controller is being restarted while a job stops for SIGUSR1, with hours of its allocation left.
# Kedge tries `scontrol requeue` once and exits, so the campaign leaves the queue as FAILED.
#
# Right (run.md: "--requeue then requeues the job"): it asks again, as its guards do, and the job is requeued.
# CONTROL=1 leaves the controller running.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
submit --nodes=3 --wrap 'exec kedge run --spares 1 --requeue -- srun ./stepper 2 4'
within 120 job_said 'saved step 2' || no_setup "$(show_job)"
run=$(pgrep -of '^kedge run ') || no_setup # only this script's processes are in sight
[ -n "$CONTROL" ] || scontrol shutdown slurmctld || no_setup
[ -n "$CONTROL" ] || within 120 test ! -e "/proc/$(cat "$T/slurmctld.pid" 2>/dev/null || echo gone)"
kill -USR1 "$run"
within 120 job_said requeueing || no_setup "$(show_job)"
if [ -z "$CONTROL" ]; then
  within 15 job_said 'stopped, to be resumed'
  slurmctld -D >"$T/slurmctld2.log" 2>&1 &
fi
settled() { scontrol show job "$J" 2>/dev/null | grep -qE 'Restarts=[1-9]|JobState=FAILED'; }
within 120 settled || no_setup "$(show_job)"
show_job
scontrol show job "$J" | grep -qE 'Restarts=[1-9]' && right "the job was requeued"
wrong "the job has left the queue as $(job_state), in spite of --requeue"

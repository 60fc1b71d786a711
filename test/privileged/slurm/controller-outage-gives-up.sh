#!/bin/bash
# Slurm's controller goes away between two sruns of a script. Each srun then fails, also just after its return,
# and Kedge takes that for a crash of the program, relaunches at once, and gives up with 70.
#
# Right (run.md: 70 means "The job keeps failing"): it waits for the controller, and the job finishes.
# CONTROL=1 leaves the controller running. One failure stands for the default's three, to keep this short.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >script <<'M'
set -e
kedge launch -- srun true
touch between; until [ -e go ]; do sleep 0.2; done
kedge launch -- srun touch finished
M
submit_on_five "kedge run --store store --spares 1 --max-failures 1 -- sh script"
within 120 test -e between || no_setup "$(cat job.out)"
[ -n "$CONTROL" ] || { scontrol shutdown slurmctld && within 120 test ! -e "/proc/$(cat slurmctld.pid 2>/dev/null || echo gone)"; } || no_setup "the controller stays"
touch go
if [ -z "$CONTROL" ]; then
  within 120 grep -qE 'gave up|waiting for Slurm' job.out || no_setup "$(cat job.out)"
  slurmctld -D >slurmctld2.log 2>&1 &
fi
within 120 test -s status || no_setup "$(cat job.out)"
cat job.out
[ "$(cat status)" = 0 ] && [ -e finished ] || wrong "status $(cat status)"
right "the job finished"

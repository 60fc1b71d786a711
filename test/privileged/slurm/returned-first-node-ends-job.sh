#!/bin/bash
# The first node freezes, Slurm gives it up, and Kedge's guard requeues the job, which goes on on other nodes. Then the
# node wakes. Its old `kedge run` takes the new allocation's cluster for its own, and as the job's ID is the same, its
# srun launches the program a second time there. The rightful `kedge run` gives up with 70, and the job leaves the queue as FAILED.
#
# Right (promise 9): a node that returns misleads nobody, and the requeued job finishes.
# CONTROL=1 leaves the node frozen. Slurm needs about 40 s to start the job again.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 5
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue --node-wait 1m -- srun ./stepper 2 4'
within 120 job_said 'saved step 2' || no_setup "$(show_job)"
job_said 'agents on n0,' || no_setup
durable() { kedge list | grep -qE '^[0-9]+ +2 +durable'; }
within 120 durable || no_setup
old=$(pgrep -of '^kedge run ') || no_setup # only this script's processes are in sight
mapfile -t n0 < <(pgrep --ns "$old" --nslist pid)
ip link set n0 down
kill -STOP "${n0[@]}"
scontrol update nodename=n0 state=down reason='Not responding' || no_setup
within 120 job_said 'from step 2' || { show_job; no_setup "the job was not started again"; }
if [ -z "$CONTROL" ]; then
  echo '--- n0 wakes' >>job.out
  ip link set n0 up
  kill -CONT "${n0[@]}"
  acted() { [ ! -e "/proc/$old" ] || job_said 'taken over'; }
  within 20 acted
fi
touch go
within 120 job_ended
show_job
[ "$(job_state)" = COMPLETED ] && ! job_said 'taken over' && right "the requeued job finished"
wrong "the old kedge run has disturbed the new allocation, and the job is $(job_state)"

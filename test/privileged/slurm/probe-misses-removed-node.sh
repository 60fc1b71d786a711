#!/bin/bash
# One node's slurmd hangs, and its agent lives on. A rank crashes, so Kedge's probe fails on that node, and Kedge waits for Slurm.
# Slurm then marks the node down and takes it out of the job (--no-kill).
# Wrong: Kedge asks which nodes were removed only at a launch's exit. It probes the removed node until --node-wait is over, and stops with its spare idle.
# Right: the spare takes over, and the job finishes. `scontrol update state=down` stands in for the wait of SlurmdTimeout.
# CONTROL=1 has Slurm give the node up before the crash.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
submit --nodes=4 --wrap 'kedge run --spares 1 --node-wait 20s -- srun ./stepper 2 4; echo "status $?"'
within 120 job_said 'saved step 2' || no_setup "$(show_job)"
down() { scontrol update nodename=n1 state=down reason='Not responding' || no_setup; }
slurmd=$(pgrep -of '^slurmd -D -N n1') && kill -STOP "$slurmd" || no_setup # only this script's processes are in sight
[ -z "$CONTROL" ] || down
pgrep -x stepper | xargs -r kill -KILL
touch go
if [ -z "$CONTROL" ]; then within 150 job_said 'cannot start a step|launch 2' || no_setup "$(show_job)"; down; fi
within 150 job_said '^status' || no_setup "$(show_job)"
show_job
job_said '^status 0' || wrong "$(grep '^status' job.out), though the spare n3 was idle"
echo "right: the job went on without n1"

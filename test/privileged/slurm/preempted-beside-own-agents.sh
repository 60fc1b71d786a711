#!/bin/bash
# A batch script starts its own agent, and then `kedge run`, which uses it. A preemption with a GraceTime sends SIGTERM to the job's steps only,
# so that agent lives on, as one under systemd would. The program leaves on SIGTERM with 0, at step 3 of 9.
# Wrong: `kedge run` tells a preemption from the job's end only by its agents' death. It exits with 0, and the job is COMPLETED and not requeued.
# Right (run.md: "After a preemption with a GraceTime, the job stops and drains"): any other status, or step 9.
# CONTROL=1 leaves the agent to `kedge run`.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t term;\nstatic void on(int s) { term = s; }\n& signal(SIGTERM, on);|' \
  -e 's|step == hold &&|& !term \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (term || advice \& KEDGE_STOP_NOW)/' "$PROGRAMS/slurm-stepper.c" >polite.c
build ./polite.c job/polite
start_slurm 2 120
own='kedge agent --domain r0 2>agent.log & until kedge status >/dev/null 2>&1; do sleep 0.2; done;'
[ -z "$CONTROL" ] || own=
submit --nodes=1 --wrap "$own"' kedge run --requeue -- srun ./polite 3 9; echo "status $?"'
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
sbatch -Q --partition=urgent -o /dev/null --nodes=2 --exclusive --wrap 'sleep 600' || no_setup
within 120 job_said '^status|requeueing|launch 2' || no_setup "$(show_job)"
show_job
job_said '^status 0' && ! job_said 'saved step 9' && { within 20 job_ended; wrong "status 0, and the job is $(job_state), at step 3 of 9"; }
echo "right: the job was not called finished early"

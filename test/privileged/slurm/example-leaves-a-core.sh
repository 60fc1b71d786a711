#!/bin/bash
# examples/slurm/job.sbatch runs on nodes of three cores, under a Slurm that binds tasks.
#
# Right: every agent with ranks works on free cores, and `kedge status` says so. Once the job has resumed, `kedge plan` knows how long it takes to start.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
NODE_CPUS=3 TASK_PLUGIN=affinity start_slurm 5
stepper_job
J=$(sbatch --parsable -o job.out "$ROOT/examples/slurm/job.sbatch" ./stepper 2 3) || no_setup "sbatch"
placed() { kedge status 2>&1 | tee status | grep -q 'Agents *on free cores (4 nodes)$'; }
within 120 placed || { show_job; cat status; wrong "the agents are not on free cores"; }
kedge status --nodes

relaunch() { kedge plan --nodes 64 --work 24h --json | grep -o '"relaunch_s":[0-9.]*' | cut -d: -f2; }
[ "$(relaunch)" = 60 ] || wrong "with no history, the plan assumes a relaunch of $(relaunch) s"
touch go; within 120 job_ended || no_setup "the job did not end"
rm go
sbatch -Q -o job.out "$ROOT/examples/slurm/job.sbatch" sh -c 'sleep 2; exec ./stepper 4 5' || no_setup "sbatch"
timed() { took=$(relaunch); [ "$took" != 60 ] && [ "${took%.*}" -ge 2 ]; }
within 120 timed || { show_job; wrong "the plan's relaunch is $(relaunch) s"; }
right "each agent works beside its ranks' cores"

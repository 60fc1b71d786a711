#!/bin/bash
# A job's script starts --diskless agents in a step of its own, and then `kedge run`. The job has saved step 3, which needs 8 s to drain,
# when it is preempted with a GraceTime of 40 s.
# Wrong: the agents end at the SIGTERM that begins the grace time, with every copy. No node has failed.
# Right (promise 1): step 3 reaches the store. CONTROL=1 lets `kedge run` start the agents.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4 40
export SLURM_MPI_TYPE=none KEDGE_AGENT_DRAIN_RATE=1500KB/s KEDGE_AGENT_DISKLESS=true
agents='srun --overlap kedge agent 2>agents.log & until kedge status 2>/dev/null | grep -q "4 of 4 up"; do sleep 0.2; done;'
control && agents=
submit --nodes=4 --wrap "$agents exec kedge run --requeue -- srun ./stepper 3 4"
within 120 job_said 'saved step 3' || no_setup "$(show_job; tail -n 3 agents.log)"
[[ $(steps saved) == *3 ]] || no_setup "step 3 is not waiting for the store"
sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 200' || no_setup "sbatch"
within 120 job_ended || no_setup "the job was not preempted"
show_job; op list
[[ $(steps durable) == *3 ]] || wrong "step 3 was saved, no node failed, and it is gone; the durable steps are \"$(steps durable)\""
right "step 3 was drained in the grace time"

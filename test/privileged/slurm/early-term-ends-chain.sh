#!/bin/bash
# In a Slurm job with --chain, `kedge run` alone gets SIGTERM while it waits for its agents to start. Nobody has cancelled the job.
# Wrong: no job is queued, and --notify hears nothing, so the campaign ends unseen.
# Right (slurm.md: it is requeued "after a SIGTERM that is no part of a scancel of the whole job"). With CONTROL=1 the signal comes once the model runs.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
submit --nodes=2 --wrap 'kedge run -- srun ./stepper 9 1'
await job_said 'the job finished'; await job_ended; : >job.out
# The agents' step takes a while to start, as on many nodes.
mkdir slow; printf '#!/bin/sh\ncase "$*" in *job-name=kedge-agent*) touch starting; until [ -e %s/start ]; do sleep 0.1; done;; esac\nexec %s "$@"\n' "$PWD" "$(command -v srun)" >slow/srun; chmod +x slow/srun
! control || touch start
PATH=$PWD/slow:$PATH submit --nodes=2 --wrap 'exec kedge run --chain --notify "echo \$KEDGE_EVENT >>told" -- srun ./stepper 2 9'
await test -e starting
! control || await job_said 'saved step 2'
kill -TERM "$(pgrep -of '^kedge run ')" # only this script's processes are in sight
await job_said 'stop|signal|terminated'; touch start
is_requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" != 0 ]; }
within 100 eval 'is_requeued || job_ended' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
is_requeued || [ -n "$(squeue -h)" ] || [ -s told ] || wrong "the job is $(job_state), none is queued, and --notify has heard nothing"
right "the campaign goes on, or the user knows"

#!/bin/bash
# A chain's first successor has another command, as if Slurm had dropped the script's arguments. Its second gets the job, and is killed before it restores.
# Right (chains.md): the first is refused, and the job is requeued. After the second, the job goes on where it was, and finishes.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 4
cat >job.sh <<'M'
#!/bin/sh
word=right; [ "$SLURM_JOB_ID" != 2 ] || word=wrong
exec kedge run --chain --chain-ahead 1d -- srun sh model $word
M
cat >model <<'M'
[ "$SLURM_JOB_ID" = 1 ] || { touch held; exec sleep infinity; }
exec ./stepper $((3 + 3 * ${SLURM_RESTART_COUNT:-0})) 9
M
submit --nodes=2 job.sh
within 150 job_said 'was to go on with' || wrong "the other command was not refused: $(show_job)"
scancel --batch --signal=USR1 "$J"
within 150 test -e held || wrong "the chain did not go on: $(show_job)"
touch go; scancel --signal=KILL 3
within 150 job_ended; show_job
[ "$(job_state)" = COMPLETED ] && job_said 'saved step 9' || wrong "the job is $(job_state)"
right "the job finished in its first Slurm job"

#!/bin/bash
# A job keeps two successors queued, on a machine with room for only one job. It is warned of its limit before either has started.
# Wrong: they are cancelled, and lose their age. Right (docs/reference/queue.md): one resumes the job on the same nodes, with --time-min as it was.
# That one is cancelled after its `kedge run` was killed, so nothing is recorded, and that still ends the chain.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
cat >job.sh <<'M'
#!/bin/sh
#SBATCH --time=12:00:00
echo "$SLURM_JOB_ID" >>starts
kedge run --chain --successors 2 -- srun sh -c 'exec ./stepper $((2 * $(wc -l <starts))) 100'
[ "$SLURM_JOB_ID" != 2 ] || { touch ended.2; sleep infinity; }
M
queue_is() { [ "$({ squeue -h -o %i:%T || echo unknown; } | sort | xargs)" = "$1" ]; }
submit --nodes=2 --exclusive --time-min=2:00:00 job.sh
within 120 queue_is '1:RUNNING 2:PENDING 3:PENDING' || wrong "no two successors: $(squeue; show_job)"
[ "$(squeue -h -j 3 -O MinTime,TimeLimit | xargs)" = '2:00:00 12:00:00' ] || wrong "a successor has lost --time-min"
scontrol hold 3
await job_said 'saved step 2'
kill -USR1 "$(pgrep -of '^kedge run ')" # only this script's processes are in sight
within 120 job_said 'saved step 4' && job_said 'from step 2' || wrong "the job did not go on: $(squeue; show_job)"
[ "$(xargs <starts)" = '1 2' ] && queue_is '1:PENDING 2:RUNNING 3:PENDING' || wrong "jobs $(xargs <starts) have started, and now: $(squeue; show_job)"

kill -KILL "$(pgrep -of '^kedge run ')"
await test -e ended.2
scancel 2
scontrol release 3
within 120 queue_is '' && [ "$(grep -c ' launch 1:' job.out)" = 2 ] || wrong "the chain goes on after scancel: $(squeue; show_job)"
show_job
right "the late successor resumed the job, and scancel ended the chain"

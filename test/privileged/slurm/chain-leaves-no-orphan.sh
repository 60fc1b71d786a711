#!/bin/bash
# A chain's successor gets no nodes. Its job is first warned of its time limit, and the one that goes on is cancelled. A second chain's job is killed outright.
# Right (docs/reference/queue.md): the job drains and is requeued, it never has two successors, and none runs the model after the cancel.
# The job that was killed is resumed, by its successor.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
cat >job.sh <<'M'
#!/bin/sh
echo >>starts
exec kedge run --chain --chain-ahead 1d -- srun sh -c 'exec ./stepper $((2 * $(wc -l <starts))) 100'
M
queued() { [ "$({ squeue -h -n job.sh -o %T || echo unknown; } | sort | xargs)" = "$1" ]; }
count() { grep -c "$1" job.out; }
submit --nodes=2 --exclusive job.sh
within 120 job_said 'submitted Slurm job' || wrong "no successor: $(show_job)"
await job_said 'saved step 2'
scancel --batch --signal=USR1 "$J"
within 120 job_said 'saved step 4' && job_said 'from step 2' && job_said requeueing || wrong "the job did not go on: $(show_job)"
queued 'PENDING RUNNING' || wrong "after the requeue: $(squeue)"
scancel "$(squeue -h -t running -o %i)"
within 120 queued '' && [ "$(count ' launch 1:')" = 2 ] || wrong "after scancel: $(squeue; show_job)"
[ "$(count 'submitted Slurm job')" = 1 ] || wrong "it had two successors: $(show_job)"

submit --nodes=2 --exclusive job.sh
within 120 queued 'PENDING RUNNING' && within 120 job_said 'saved step 6' || wrong "a new chain does not begin: $(show_job)"
kill -KILL "$(pgrep -of '^kedge run ')" || no_setup # only this script's processes are in sight
within 120 job_said 'saved step 8' && job_said 'from step 6' || wrong "the successor of a killed job does not resume it: $(show_job)"
show_job
right "no successor was left, and none was lost"

#!/bin/bash
# A chain's successors get no nodes. Its job is first warned of its time limit, and after the requeue it is cancelled. A second one is killed outright.
# Right (chains.md): the job drains and is requeued, it never has two successors, and none runs the model after the chain has ended.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 4
other=$(sbatch --parsable --nodelist='n[2-3]' --nodes=2 --exclusive -o /dev/null --wrap 'sleep infinity') || no_setup sbatch
cat >job.sh <<'M'
#!/bin/sh
echo >>starts
exec kedge run --chain --chain-ahead 1d -- srun sh -c 'exec ./stepper $((2 * $(wc -l <starts))) 100'
M
submitted() { [ "$(grep -cs 'submitted Slurm job' job.out)" = "$1" ]; }
queued() { [ "$({ squeue -h -n job.sh -o %T || echo unknown; } | sort | xargs)" = "$1" ]; }
submit --nodes=2 job.sh
within 120 submitted 1 || wrong "no successor: $(show_job)"
scancel --batch --signal=USR1 "$J"
within 120 submitted 2 && job_said 'from step [12]' || wrong "the job was not requeued: $(show_job)"
queued 'PENDING RUNNING' || wrong "after the requeue: $(squeue)"
scancel "$J"
within 120 queued '' || wrong "after scancel: $(squeue; show_job)"

submit --nodes=2 job.sh
within 120 submitted 3 || no_setup "$(show_job)"
kill -KILL "$(pgrep -of '^kedge run ')" || no_setup # only this script's processes are in sight
within 120 queued PENDING || no_setup "$(squeue)"
launches=$(grep -c ' launch 1:' job.out)
scancel "$other"
within 120 queued '' && [ "$(grep -c ' launch 1:' job.out)" = "$launches" ] || wrong "the successor of a killed job runs: $(show_job)"
show_job
right "no successor was left"

#!/bin/bash
# A chain's job has a successor in the queue, and an administrator requeues it. Its questions to the controller then time out, until it says that it waits for them.
# Wrong: it takes Slurm's SIGTERM for a cancel, and ends the chain. Right (docs/reference/queue.md): the job goes on. CONTROL=1 has no timeouts.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
mkdir bin
cat >bin/scontrol <<M
#!/bin/bash
[ -e flaky ] && { echo "slurm_load_jobs error: Socket timed out on send/recv operation" >&2; exit 1; }
exec $(command -v scontrol) "\$@"
M
chmod +x bin/scontrol
cat >job.sh <<'M'
#!/bin/sh
echo >>starts
PATH=$PWD/bin:$PATH exec kedge run --chain --successors 1 -- srun sh -c 'exec ./stepper $((2 * $(wc -l <starts))) 100'
M
submit --nodes=2 --exclusive job.sh
await job_said 'submitted Slurm job'
await job_said 'saved step 2'
control || touch flaky
scontrol requeue "$J" || no_setup "scontrol"
within 120 job_said 'waiting for Slurm|stopped, to be resumed|saved step 4'; rm -f flaky
within 120 job_said 'saved step 4|cancelled Slurm job|does not go on' && job_said 'saved step 4' || wrong "the chain has ended: $(show_job)"
right "the job went on"

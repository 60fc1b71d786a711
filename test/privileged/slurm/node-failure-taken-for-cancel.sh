#!/bin/bash
# A chain's first job has two successors in the queue. It lacks --no-kill, and the site has JobRequeue=0. One of its nodes fails, so Slurm ends it as NODE_FAIL.
# Wrong: `kedge run` takes Slurm's SIGTERM for a person's scancel, ends the chain, and cancels both successors.
# Right (docs/reference/queue.md): a successor resumes a job whose "allocation has died". CONTROL=1 has the default, JobRequeue=1.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
MORE_CONF=$(echo KillWait=30; echo "JobRequeue=$(control && echo 1 || echo 0)") RACK=1 start_slurm 3
cat >job.sh <<'M'
#!/bin/sh
echo >>starts
exec kedge run --chain --successors 2 -- srun sh -c 'exec ./stepper $((2 * $(wc -l <starts))) 100'
M
J=$(sbatch --parsable -o job.out --open-mode=append --nodes=2 --exclusive --ntasks-per-node=1 --time=12:00:00 job.sh) || no_setup sbatch
await job_said 'saved step 2'
await awk '/submitted Slurm job/ { successors++ } END { exit successors < 2 }' job.out
scontrol update NodeName=n1 State=DOWN Reason=failed || no_setup scontrol
is_settled() { job_said 'saved step 4' || [ "$(squeue -h && echo answered)" = answered ]; }
within 150 is_settled
show_job; squeue -t all -o '%i %T %r'
job_said 'saved step 4' || wrong "the jobs are $(squeue -h -t all -S i -o %i:%T | xargs): $(grep -h 'cancelled Slurm' job.out)"
right "the job went on"

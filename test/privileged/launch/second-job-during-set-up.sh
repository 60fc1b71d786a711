#!/bin/bash
# A job script is submitted twice by mistake, and both jobs land on the same shared nodes. The first one's model is still in its set-up.
# Wrong: the second job is not refused. It launches its model beside the first, on the first one's agents, and replaces that run.
# The first then gives up and takes its agents along, so the second stops too, and nothing goes on.
# Right: the second launches nothing, and the first finishes. With CONTROL=1 the first has opened Kedge by then.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
cat >model <<'M'
#!/bin/sh
echo set-up
until [ -e "ready$SLURM_JOB_ID" ]; do sleep 0.1; done
exec ./stepper 3 9
M
chmod +x model
job='kedge run --node-wait 10s -- srun ./model; echo status $?'
submit --nodes=2 --wrap "$job"
await job_said set-up
! control || { touch "ready$J"; await job_said 'saved step 3'; }
second=$(sbatch --parsable -o second.out --nodes=2 --ntasks-per-node=1 --wrap "$job") || no_setup "sbatch"
await grep -qE '^(set-up|status)' second.out
touch "ready$J"; sleep 0.15; touch "ready$second"
await grep -qE '^(from step|status)' second.out
touch go
await job_said '^status'
await grep -q '^status' second.out
show_job; cut -c1-300 second.out
ends="the first ended with $(grep ^status job.out), and the second with $(grep ^status second.out)"
! grep -q ^set-up second.out && job_said '^status 0' || wrong "both jobs ran the model at once; $ends"
right "$ends"

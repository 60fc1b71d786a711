#!/bin/bash
# In Slurm, a script looks at why its model failed, and exits with 42 if that is final. The job has --no-retry 42.
# Wrong: `kedge run` puts the first failed task's status in the place of the script's, and launches the job again and again.
# Right: it is launched once. With CONTROL=1 the model itself exits with 42.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
cat >script <<END
#!/bin/sh
echo began
kedge launch -- srun sh -c './stepper 9 3; exit $(control && echo 42 || echo 1)' || exit 42
END
chmod +x script
submit --nodes=2 --wrap 'kedge run --no-retry 42 -- ./script; echo status $?'
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
[ "$(grep -c ^began job.out)" = 1 ] || wrong "the script exited with 42 each time, and was launched $(grep -c ^began job.out) times"
right "it was launched once"

#!/bin/bash
# In Slurm, a script with no `set -e` runs its model, and then a plotter that only restores the newest checkpoint. The model crashes after step 3 of 9.
# Wrong: `kedge run` judges only the plotter's run. It does not relaunch, says "the job finished", and exits with 0.
# Right: any status but 0, or step 9 is durable. With CONTROL=1 the plotter does not call Kedge.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build quitter.c job/quitter
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
cat >script <<END
#!/bin/sh
kedge launch -- srun ./quitter crash
kedge launch -- srun $(control && echo true || echo ./quitter read)
END
chmod +x script
submit --nodes=2 --wrap 'kedge run -- ./script; echo status $?'
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
job_said '^status 0' && [[ $(steps durable) != *9 ]] && wrong "status 0 at step 3 of 9"
right "$(grep ^status job.out)"

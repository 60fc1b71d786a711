#!/bin/bash
# The user exports KEDGE_STORE=checkpoints and submits a job. Its launched script submits the next leg, to start once this one has ended.
# Wrong: the launch has made the variable absolute, so the next `kedge run` takes it for the launch's own, unsets it, and fails with "no store".
# Right: the next leg resumes, as in release 0.5.0. With CONTROL=1 the user's path is absolute.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
control || export KEDGE_STORE=checkpoints
cat >leg.sh <<'END'
#!/bin/bash -e
kedge launch -- srun ./stepper 9 2
env -u SLURM_HOSTFILE -u SLURM_DISTRIBUTION sbatch -Q -o next.out --nodes=2 --ntasks-per-node=1 --dependency="afterany:$SLURM_JOB_ID" \
  --wrap 'kedge run -- srun ./stepper 9 4; echo status $?'
END
chmod +x leg.sh
submit --nodes=2 --wrap 'kedge run -- ./leg.sh'
within 100 grep -qs '^status' next.out || no_setup "$(show_job; cat next.out)"
cat next.out
grep -q '^from step 2' next.out && grep -q '^status 0' next.out && right "the next leg resumed"
grep -q 'no store' next.out || no_setup "it failed for another reason"
wrong "$(grep 'no store' next.out)"

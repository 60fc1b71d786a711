#!/bin/bash
# A rehearsed script gives an srun the name kedge-rehearsal, which one of Kedge's own steps has too. The tasks append to a real log.
# Wrong: the step is taken for Kedge's, and runs unguarded.
# Right (rehearse.md): the real log is unchanged, whatever the verdict. With CONTROL=1 the step has another name.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
echo real >"$T/real.log"
name=kedge-rehearsal; ! control || name=trial
echo "srun --job-name=$name sh -c 'echo more >>$T/real.log'; exec kedge launch -- srun ./stepper 99 4" >job.sh
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=1 --wrap "kedge rehearse --launcher -- sh job.sh; echo status \$?" || no_setup "sbatch"
within 200 job_said '^status' || no_setup "$(show_job)"
show_job
[ "$(cat "$T/real.log")" = real ] || wrong "the rehearsal has added to the real log"
job_said '^status 0' || no_setup "the rehearsal is not exact"
right "the real log is unchanged"

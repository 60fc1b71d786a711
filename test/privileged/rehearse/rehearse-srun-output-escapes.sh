#!/bin/bash
# A job gives each task its own log, with `srun --output=../logs/rank.%t`. The user rehearses it in Slurm, after a real run.
# Wrong: Slurm's daemon opens those files, outside the rehearsal's guard. The real run's logs are emptied and overwritten, and the verdict is EXACT.
# Right: the real logs are unchanged, whatever the verdict. CONTROL=1 has each task open its log itself.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
mkdir ../logs
for rank in 0 1 2; do seq -f "day %g of the real run" 1000 >../logs/rank.$rank; done
before=$(cat ../logs/* | cksum)
job="srun --output=../logs/rank.%t ./stepper 99 4"
control && job="srun sh -c 'exec ./stepper 99 4 >../logs/rank.\$SLURM_PROCID'"
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=1 --wrap "kedge rehearse -- $job; echo status \$?" || no_setup "sbatch"
within 200 job_said '^status' || no_setup "$(show_job)"
show_job
[ "$(cat ../logs/* | cksum)" != "$before" ] || right "the real logs are unchanged, with $(grep ^status job.out)"
wrong "the rehearsal ended with $(grep ^status job.out), and the real logs have $(cat ../logs/* | grep -c 'real run') of their 3000 lines"

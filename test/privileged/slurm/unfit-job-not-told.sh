#!/bin/bash
# Jobs are submitted with and without --requeue and --no-kill.
# Wrong: nothing shows that one is missing until a fault or the time limit ends the campaign.
# Right (docs/reference/scheduler.md): the log says so at the start, and says nothing of a job that has both.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 2
export SLURM_MPI_TYPE=none
# said DIRECTIVE...: the log of a job whose script has those lines.
said() {
  printf '%s\n' '#!/bin/sh' "$@" 'exec kedge run --spares 1 --requeue -- srun true' >job.sh
  rm -f job.out; J=$(sbatch --parsable --nodes=2 -o job.out job.sh) && await job_said "finished|gave up"
  show_job; show_job >&2
}
[[ $(said '#SBATCH --no-requeue' '#SBATCH --no-kill') == *'cannot be requeued'* ]] || wrong "no word of --no-requeue"
[[ $(said '#SBATCH --requeue' 'true' '#SBATCH --no-kill') == *'lacks `#SBATCH --no-kill`'* ]] || wrong "no word of --no-kill"
! [[ $(said '#SBATCH --requeue -k') =~ requeued|no-kill ]] || wrong "a job that has both was warned"
right "each was told"

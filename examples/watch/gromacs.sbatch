#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
# GROMACS cuts its own output back, so it needs no --output. It may not notice a failed write, so the check reads the file.
# Before the first submission: kedge init checkpoints
# shellcheck disable=SC2016 # the check's shell expands $1
exec kedge run --store checkpoints --spares 1 --watch state.cpt --check 'gmx dump -cp "$1" >/dev/null' -- \
  srun gmx_mpi mdrun -cpi state.cpt -cpt 5

# To rehearse it, ignore state.cpt, which has a date in it:
#   kedge rehearse --watch state.cpt --ignore state.cpt --compare confout.gro -- \
#     mpirun -n 2 gmx_mpi mdrun -cpi state.cpt -cpt 0.1 -reprod

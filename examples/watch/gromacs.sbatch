#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
#SBATCH --exclusive  # give a node one rank fewer than it has cores, to leave one for Kedge
# GROMACS cuts its own output back, so it needs no --output.
# To go on from an earlier run's file, give --start-from state.cpt.
# If Kedge does not know your release's format, give: --check 'gmx dump -cp "$1" >/dev/null'
# Before the first submission: kedge init checkpoints
exec kedge run --store checkpoints --spares 1 --requeue --watch state.cpt --start-from none --check gromacs -- \
  srun gmx_mpi mdrun -cpi state.cpt -cpt 5

# To rehearse it, ignore the files that have dates in them:
#   kedge rehearse --watch state.cpt --start-from none --check gromacs --ignore '*.cpt' --ignore md.log --compare confout.gro -- \
#     mpirun -n 2 gmx_mpi mdrun -cpi state.cpt -cpt 0.1 -reprod

#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
#SBATCH --exclusive  # give a node one rank fewer than it has cores, to leave one for Kedge
# In system/controlDict, set "startFrom latestTime" and "writeFormat binary".
# With "purgeWrite 2", OpenFOAM frees its old sets.
# Function objects may write time directories too, so the second pattern names a field that only the solver writes.
# The directory 0 has no phi, so it is no set. If yours has, or to go on from a later time, give that time to --start-from.
# Before the first submission: kedge init checkpoints
exec kedge run --store checkpoints --spares 1 --requeue --watch 'processor{rank}/{time}' --watch 'processor{rank}/{time}/phi*' \
  --start-from none --check openfoam -- srun icoFoam -parallel

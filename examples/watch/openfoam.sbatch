#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
# In system/controlDict, set "startFrom latestTime" and "writeFormat binary".
# With "purgeWrite 2", OpenFOAM frees its old sets.
exec kedge run --store checkpoints --spares 1 --watch 'processor{rank}/{time}' -- srun icoFoam -parallel

#!/bin/sh -e
# One rank of mitgcm.sbatch.
run=$PWD
# Delete the unfinished sets that Kedge has moved aside.
[ "$SLURM_LOCALID" != 0 ] || rm -rf "$RESTARTS"/kedge-aside-*
mkdir -p "$RESTARTS/$SLURM_PROCID"
cd "$RESTARTS/$SLURM_PROCID"
ln -sf "$run"/input/* .
[ "$KEDGE_RESTORED_STEP" = 0 ] || sed -i "s/^ nIter0=.*/ nIter0=$KEDGE_RESTORED_STEP,/; /^ pickupSuff=/d" data
"$run/mitgcmuv"
# MITgcm exits with 0 after an error, hence this line and srun's --wait.
grep -q "Execution ended Normally" STDOUT.*

#!/bin/sh -e
# One rank of mitgcm.sbatch.
run=$PWD
# Delete the unfinished sets that Kedge has moved aside.
[ "$SLURM_LOCALID" != 0 ] || rm -rf "$LOCAL"/kedge-aside-*
mkdir -p "$LOCAL/$SLURM_PROCID"
cd "$LOCAL/$SLURM_PROCID"
ln -sf "$run"/input/* .
if [ -n "$KEDGE_RESTORED_SET" ]; then
  slot=ckpt$KEDGE_RESTORED_SET
  step=$(awk '/timeStepNumber/ { print $4; exit }' pickup."$slot".*.meta)
  sed -i "s/^ nIter0=.*/ nIter0=$step, pickupSuff='$slot',/" data
fi
"$run/mitgcmuv"
# MITgcm exits with 0 after an error, hence this line and srun's --wait.
grep -q "Execution ended Normally" STDOUT.*

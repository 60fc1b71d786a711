#!/bin/sh -e
# One rank of openfoam-in-memory.sbatch. It links the decomposed case into its node's memory.
own=processor$SLURM_PROCID
mkdir -p "$RESTARTS/$own" postProcessing
ln -sf "$PWD/$own/constant" "$RESTARTS/$own"
[ -n "$KEDGE_RESTORED_SET" ] || cp -R "$own/0" "$RESTARTS/$own"
if [ "$SLURM_LOCALID" = 0 ]; then
  rm -rf "$RESTARTS"/kedge-aside-*
  ln -sf "$PWD/system" "$PWD/constant" "$PWD/postProcessing" "$RESTARTS"
fi
exec icoFoam -parallel -case "$RESTARTS"

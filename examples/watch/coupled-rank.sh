#!/bin/sh -e
# One rank of coupled.sbatch. A failed launch may have left pointers to sets that were never saved, so all are written again.
export CONTINUE_RUN="${KEDGE_RESTORED_SET:+TRUE}"
if [ -n "$KEDGE_RESTORED_SET" ] && [ "$SLURM_LOCALID" = 0 ]; then
  for component in atm ocn ice cpl; do
    echo "case.$component.r.$KEDGE_RESTORED_SET.nc" >"$RESTARTS/rpointer.$component"
  done
fi
exec ./model

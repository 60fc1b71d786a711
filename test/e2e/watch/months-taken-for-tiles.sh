#!/bin/bash
# Sets are named by year and month, as ocn.2030.12.nc, and watched as 'ocn.{time}.*'. At New Year Kedge takes the months for tiles, and
# ends the job. Release 0.3.0 ran it to its end.
# Right: the job finishes.
# CONTROL=1 writes 2030-12.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'spell out' --watch 'ocn.{time}.*'
cat > ../model.sh <<'M'
for month in $(seq 0 14); do
  sleep 0.6; label=$(date -ud "2030-01-01 + $month months" +"%Y$SEPARATOR%m"); echo "state of $label" > ocn.$label.nc
done
M
export SEPARATOR=.; [ -n "$CONTROL" ] && SEPARATOR=-
run --watch 'ocn.{time}.nc' --start-from none --check 17 -- sh ../model.sh >../log 2>&1; rc=$?; tail -3 ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && right "the job finished"
wrong "the job was ended with status $rc"

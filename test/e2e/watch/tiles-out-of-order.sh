#!/bin/bash
# A set is four tiles that are numbered by row and column, as ocn.DATE.001.002.nc, and watched as 'ocn.{time}.*'. Each file counts as a set.
# The job exits with 0, and its last checkpoint has one tile.
# Right (promise 14): the store has the whole last set, once the pattern spells the tiles out.
# CONTROL=1 names the tiles t001.001 and so on.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'spell out' --watch 'ocn.{time}.*'
cat > ../model.sh <<'M'
for day in 01 02 03 04 05 06; do
  sleep 1.5; for tile in 001.001 001.002 002.001 002.002; do echo "tile $tile of day $day" > ocn.2030-01-$day.${CONTROL:+t}$tile.nc; done
done
M
run --watch "ocn.{time}.${CONTROL:+t}???.???.nc" --start-from none --check 92 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] || wrong "the job failed with status $rc"
mkdir ../elsewhere; cd ../elsewhere || exit 2
run --watch "ocn.{time}.${CONTROL:+t}???.???.nc" -- true || no_setup "the restore failed"
set -- ocn.2030-01-06.*
[ $# = 4 ] && right "the store gives all four tiles back"
wrong "exit 0, but the last checkpoint has only $*"

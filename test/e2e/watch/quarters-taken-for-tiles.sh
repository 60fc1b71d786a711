#!/bin/bash
# A model writes ocn.YEAR.QUARTER.nc at an even pace. Kedge takes the quarters for tiles, and ends the job at New Year. Release 0.3.0 ran it.
# Right: the job finishes. CONTROL=1 stays within one year.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'spell out' --watch 'ocn.{time}.*'
run --watch 'ocn.{time}.nc' --start-from none --check 2 -- sh -c "for y in 2030 $([ -n "$CONTROL" ] || echo 2031)"'; do for q in 1 2 3 4; do echo x > ocn.$y.$q.nc; sleep 0.7; done; done' >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && right "the job finished"
wrong "the job ended with status $rc"

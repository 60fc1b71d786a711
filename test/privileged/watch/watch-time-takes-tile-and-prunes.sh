#!/bin/bash
# The manual's pattern 'ocn.{time}.nc', with --prune, for a model that has been set to write its restart in four tiles: ocn.DATE.0000.nc
# and so on. It writes one restart, at its end, and exits with 0.
# Wrong: {time} takes in the tile's number, so each tile is a set. Kedge saves the last tile, deletes the other three as older sets, and
# ends with 0. Three quarters of the run's only restart are nowhere.
# Right (promise 8): every tile is on disk after a restore, or is left alone. CONTROL=1 spells the tile out in the pattern.
. "$(dirname "$0")/../../lib/lib.sh" run
pattern='ocn.{time}.nc'
control && pattern='ocn.{time}.????.nc'
job() { run --watch "$pattern" --start-from none --check 'test -s "$1"' --prune -- sh -c "$1"; }
job 'for tile in 0 1 2 3; do echo $tile >ocn.2001-01-01.000$tile.nc; done'; status=$?
[ $status != 124 ] || no_setup "timed out"
job true
[ "$(cat ocn.*.nc | xargs)" = "0 1 2 3" ] && right "status $status, and every tile is there"
wrong "status $status, and even after a restore there is only $(find . -name 'ocn.*' | paste -sd' ')"

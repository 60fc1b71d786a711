#!/bin/bash
# WRF is set to write each restart as a tile for each rank, wrfrst_d01_DATE_0000 and so on, and the pattern is still 'wrfrst_d01_{time}'.
# Wrong: each tile passes for a set. The job ends with 0, and its durable checkpoint has one tile of four.
# Right (promise 14): the last restart comes back whole, or the job is refused with nothing saved. CONTROL=1 spells the tile out.
. "$(dirname "$0")/../../lib/lib.sh" run
job() { run --watch "wrfrst_d01_{time}${CONTROL:+_????}" --start-from none --check 'test -s "$1"' -- sh -c "$1"; }
job 'for hour in 06 12; do for tile in 0 1 2 3; do echo $tile >wrfrst_d01_2001-01-01_$hour:00:00_000$tile; done; done'; status=$?
[ $status != 124 ] || no_setup "timed out"
! control && [ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
rm wrfrst_*
job true || no_setup "the second run"
[ "$(cat wrfrst_*_12:* | xargs)" = "0 1 2 3" ] && right "every tile came back"
wrong "status $status, and the checkpoint has only $(ls)"

#!/bin/bash
# A palaeoclimate model's times are negative, and its sets are called ice_-300.nc and so on. The manual says that a {time} is "a date or
# a decimal number", and an output's mark does take the sign.
# Wrong: a pattern takes a sign only at the start of a name. No set is ever saved, and the job ends with 0 and a notice.
# Right (promise 14): the last set is saved, or the status is not 0. CONTROL=1 has the time at the start of the name.
. "$(dirname "$0")/../../lib/lib.sh" run
before=ice_
control && before=
run --watch "$before{time}.nc" --start-from none --check 6 -- sh -c "for year in -300 -200 -100; do echo state >./$before\$year.nc; done"; status=$?
[ $status != 124 ] || no_setup "timed out"
[[ $status != 0 || -n $(steps durable) ]] && right "status $status, with the durable steps $(steps durable)"
wrong "status 0, and the job has no checkpoint"

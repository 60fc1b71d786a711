#!/bin/bash
# A watched program writes its restarts to r.1 and r.2 in turn, and the pattern is 'r.{step}'. It writes three, and exits with 0.
# Wrong: the job ends with 0 though its last restart is not saved. Once its files are purged, a restore gives an older one.
# Right (promise 14): the status is not 0, or the last restart comes back. CONTROL=1 gives each restart a new name.
. "$(dirname "$0")/../../lib/lib.sh" run
names='1 2 1'
control && names='1 2 3'
run --watch 'r.{step}' --start-from none --check 7 -- bash -c "day=10; for name in $names; do echo day \$((day += 10)) >r.\$name; sleep 3; done"; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] || right "status $status"
rm r.*
run --watch 'r.{step}' --start-from none --check 7 -- true
grep -qx 'day 40' r.* && right "the last restart came back"
wrong "status 0 after day 40, and a restore gives $(cat r.*)"

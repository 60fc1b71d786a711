#!/bin/bash
# OLD is release 0.5. It saves a watched set that is open to a project's group. The file is then cut short, and the new release puts it back.
# Right: it has its bytes, mode and group again, though that checkpoint does not name the group. With CONTROL=1 the new release saves too.
. "$(dirname "$0")/../../lib/lib.sh" run
first=${OLD:?}/bin/kedge
! control || first=$K
K=$first run --watch 'r.{step}' ${CONTROL:+--start-from none --check 6} -- sh -ec 'umask 027; echo state >new; chgrp 61200 new; mv new r.1' || no_setup "the first run"
: >r.1
run --watch 'r.{step}' -- true || no_setup "the second run"
found="$(cat r.1) $(stat -c '%a %g' r.1)"
[ "$found" = "state 640 61200" ] && right "the set is as it was saved"
wrong "it came back as: $found"

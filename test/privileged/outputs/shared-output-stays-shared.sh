#!/bin/bash
# A job with --output runs under the umask 077. Between two allocations, its user opens the output to a project's group.
# Wrong: the next launch's own file is private by that umask, so Kedge closes the output again. Right: it keeps its rights. CONTROL=1 has no second allocation.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/diarist.sh.inc"
umask 077
run --ranks 1 --output rows.0 -- ../model 10 && chgrp 4242 rows.0 && chmod 660 rows.0 || no_setup "the first allocation"
control || run --ranks 1 --output rows.0 -- ../model 18 || no_setup "the second allocation"
[ "$(stat -c '%a %g' rows.0)" = "660 4242" ] && right "the group still has the output"
wrong "its mode and group are $(stat -c '%a %g' rows.0)"

#!/bin/bash
# When the Python binding itself refuses a save(pin=True), it makes a plain kedge_skip of it. No missed pin is recorded,
# and `kedge run` exits with 0. Right (promise 13): it exits with 11, as when the C library refuses the call, which CONTROL=1 shows.
. "$(dirname "$0")/../../lib/lib.sh" local
how=masked; control && how=unwritten
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 -- /usr/bin/python3 "$HERE/python-pin-forgotten.py" $how >log 2>&1
status=$?
cat log
grep -q ^finished log || no_setup "the program failed"
[ $status = 11 ] && right "the missed pin was reported"
wrong "a pin was missed, and kedge run exited with $status"

#!/bin/bash
# A Python model swaps its arrays at each step: u, v = v, u. It dies after the checkpoint of step 5, and `kedge run` relaunches it.
# Right (promise 3): the result of an unbroken run, 55 89, which CONTROL=1 makes.
. "$(dirname "$0")/../../lib/lib.sh" run
run -- /usr/bin/python3 "$HERE/python-swap.py" >log 2>&1; rc=$?; cat log
[ $rc = 0 ] && grep -q '^result 55 89' log && right "result 55 89"
wrong "the resumed run printed '$(grep '^result' log)' in place of 'result 55 89', and kedge run exited with $rc"

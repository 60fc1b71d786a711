#!/bin/bash
# A Python model protects u and v, and swaps them at each step: u, v = v, u. It is killed after the checkpoint of step 5.
# The relaunch gets u's values in v and v's in u, ends with a wrong result, and exits with 0.
# Right (promise 3; C22): the result of an unbroken run, 55 89, or a refusal of the checkpoint that names the array. A warning is not enough.
# CONTROL=1: the arrays are given as functions.
. "$(dirname "$0")/../../lib/lib.sh"
export KEDGE_SOCKET=$T/own.sock
timeout -k 10 90 "$K" run --store "$T/store" --agent "--dir $T/disk" -- /usr/bin/python3 "$HERE/python-swap.py" >log 2>&1; rc=$?; cat log
[ $rc = 0 ] && grep -q '^result 55 89' log && right "result 55 89"
[ -z "$CONTROL" -a $rc = 70 ] && ! grep -q '^result\|resumed from' log && grep '^checkpoint refused: ' log | grep -qw '[uv]' && right "$(grep -m1 '^checkpoint refused: ' log)"
grep -q '^result' log || no_setup "$(tail -1 log)"
wrong "the resumed run printed '$(grep '^result' log)' in place of 'result 55 89', and kedge run exited with $rc"

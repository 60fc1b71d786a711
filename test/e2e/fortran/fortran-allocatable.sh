#!/bin/bash
# A Fortran program protects a derived type with an allocatable component. Kedge saves the component's address and not its values, and a restore
# writes that stale address into the new process. integrate.md says to protect such components one by one, but nothing refuses the mistake.
# Right (promise 3; promise 10: "The library never aborts your program"): the result 10, or a refusal before anything is saved.
# CONTROL=1: the component itself is protected.
. "$(dirname "$0")/../../lib/lib.sh"
export KEDGE_SOCKET=$T/own.sock
build derived-type.f90 prog
timeout -k 10 90 "$K" run --store "$T/store" --agent "--dir $T/disk" -- ./prog >log 2>&1; rc=$?; grep -v '^#\|^\s\|^$' log | cut -c1-200
[ $rc = 0 ] && grep -q '^result 10$' log && right "result 10"
[ -z "$CONTROL" -a $rc = 70 ] && ! grep -q 'resumed from' log && grep -q 'STOP refused: ' log && right "$(grep -m1 'STOP refused: ' log)"
grep -q 'resumed from' log || no_setup "$(tail -1 log)"
wrong "the checkpoint was reported saved, and the resumed run gave '$(grep -m1 -o '^result.*\|Segmentation fault' log)'; kedge run exited with $rc"

#!/bin/bash
# The disk fails as rank 0's output is cut back, which is after the other rank was told OK. The program tries its restore up to three times.
# Wrong: rank 0's second try waits for ever for the other rank of its node.
# Right: the program gives up with an error. CONTROL=1 has a sound disk.
. "$(dirname "$0")/../../lib/lib.sh" local
build restore-retried-alone.c
cluster up --nodes 1 -- --attempt-deadline 1h
ranks 2 ./model >log 2>&1 || no_setup "$(cat log)"
echo "step 2" >>energy.txt
sick=(strace -f -o /dev/null -P "$PWD/energy.txt.cut-1" -e inject=fsync:error=EIO); ! control || sick=()
KEDGE_REQUIRED_TIMEOUT=2 timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k" -- "${sick[@]}" ./model >log 2>&1
grep -e ^rank -e ^gave log
control && grep -q ^finished log && right "the job resumed"
! control && grep -q '^gave up' log && right "the program got its error"
grep -q '^rank 0 try 1: -' log && wrong "a second kedge_restore did not return"
no_setup "$(cat log)"

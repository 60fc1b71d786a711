#!/bin/bash
# Rank 0's output was changed in the middle, which only its running sum shows. The program tries its restore up to three times.
# Wrong: the first try fails on rank 0 alone, after the other rank was told OK, and its second try waits for ever.
# Right: every rank gets the error, and the program gives up. CONTROL=1 leaves the output alone.
. "$(dirname "$0")/../../lib/lib.sh" local
build restore-retried-alone.c
cluster up --nodes 1
export LONG_OUTPUT=1
ranks 2 ./model >log 2>&1 || no_setup "$(cat log)"
rm energy.txt.kedge-spare # or the restore would go on from that
control || printf changed | dd of=energy.txt bs=1 seek=100000 conv=notrunc status=none
timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k" -- ./model >log 2>&1
grep -e ^rank -e ^gave log
control && grep -q ^finished log && right "the job resumed"
! control && grep -q '^rank 1 try 1: 0' log && wrong "the restore failed on rank 0 alone"
! control && grep -q '^gave up' log && right "every rank got the error"
no_setup "$(cat log)"

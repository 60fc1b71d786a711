#!/bin/bash
# The disk fails as rank 0's output is cut back, which is after the other rank was told OK. The program tries its restore up to three times.
# Wrong: rank 0 fails alone, so that its second try waits for the other rank.
# Right: both ranks' first tries succeed, and no row is lost, though the disk never mends. CONTROL=1 has a sound disk.
. "$(dirname "$0")/../../lib/lib.sh" local
build restore-retried-alone.c
cluster up --nodes 1 -- --attempt-deadline 1h
ranks 2 ./model >log 2>&1 || no_setup "$(cat log)"
echo "step 2" >>energy.txt
sick=(strace -f -o /dev/null -P "$PWD/energy.txt.cut-1" -e inject=fsync:error=EIO); ! control || sick=()
KEDGE_REQUIRED_TIMEOUT=2 timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k" -- "${sick[@]}" ./model >log 2>&1
grep -e ^rank -e ^gave log
grep -q '^rank 0 try 1' log || no_setup "$(cat log)"
[ "$(grep -e ^rank -e ^finished log | sort | xargs)" = "finished finished rank 0 try 1: 0 rank 1 try 1: 0" ] || wrong "the ranks did not both resume"
grep -q 'step 2' energy.txt energy.txt.cut-* || wrong "the later row is lost"
ranks 2 ./model >log 2>&1 && [ "$(<energy.txt)" = "step 1" ] && grep -q 'step 2' energy.txt.cut-* || wrong "a sound disk did not mend the output"
right "the job resumed"

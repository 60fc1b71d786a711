#!/bin/bash
# A job has an output for each rank. It runs on two ranks, then on three, where it is killed once, and then on one.
# Wrong: the restore on three fails, and on one the checkpoints are refused. Right: a new rank's file begins empty, and that of a rank
# which has gone ends at the checkpoint. CONTROL=1 stops after the first run.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
run --ranks 2 -- ../model 10 || no_setup "status $?"
control && right "the job ran"
run --ranks 3 -- ../model 20 12 || wrong "status $? on more ranks"
run --ranks 1 -- ../model 30 || wrong "status $? on fewer ranks"
has_rows 30 stats.0000; hides_nothing
rows 20 | head -n -1 | cmp - stats.0001 || wrong "the file of a rank that has gone has $(xargs <stats.0001)"
[ "$(cat stats.0001.cut-* | grep -c end)" -ge 2 ] || wrong "its last lines were not kept" # a rank that is killed as it cuts may leave a cut twice
rows 20 | tail -11 | head -n -1 | cmp - stats.0002 || wrong "the new rank's file has $(xargs <stats.0002)"
right "each rank's file has its own steps once"

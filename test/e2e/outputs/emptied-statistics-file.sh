#!/bin/bash
# A model begins its statistics file anew before it can restore, and never tells Kedge of it. `kedge run --output` names the file.
# The job is killed before its first checkpoint, between two, and before a restore. Then it is extended, taken back, and taken forward again.
# Wrong: each launch empties the file, and the job reports success. Right: the file is that of an unbroken run.
# Each row has 300 kB, so that a checkpoint call leaves some of the copy for later. CONTROL=1 has no kills.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=own WIDTH=300000
deaths=(3 12 0 23); control && deaths=()
job() { run --ranks 2 --max-failures 9 --output 'stats.{rank:4}' -- ../model "$@" || wrong "status $?"; has_rows "$1" stats.000{0,1}; hides_nothing; }

run --ranks 2 --max-failures 1 --output stats.0001 -- ../model 30 >../log 2>&1 && wrong "rank 1's file was taken for rank 0's"
grep -q '{rank}' ../log || wrong "the refusal names no way on: $(cat ../log)"

job 30 "${deaths[@]}"
job 40
last=$(id_of 40)
op rollback --step 10 && job 15 && op rollback "$last" || no_setup "no rollback"
job 45
right "the files are those of an unbroken run"

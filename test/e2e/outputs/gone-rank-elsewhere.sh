#!/bin/bash
# Each of five ranks has its output in a directory of its own. The job saves step 10, and stops at step 12. It is copied, and the copy resumes on two ranks.
# Wrong: the files of the ranks that have gone keep their rows after step 10, or the original job's files are cut.
# Right (promise 15): just the copy's files end at step 10. CONTROL=1 resumes on five ranks.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path PREFIX=$'r %41\n\xff'
in_own_directory=(sh -c 'mkdir -p "$PREFIX$KEDGE_RANK" && cd "$PREFIX$KEDGE_RANK" && exec ../../model $0')
run --ranks 5 -- "${in_own_directory[@]}" 12 || no_setup "status $?"
cp -a "$T/job" "$T/copy"; cp -a "$S" "$T/copied-store"; cd "$T/copy"; run_flags=(--store "$T/copied-store" --agent "--dir $T/second-disk")
ranks=2; control && ranks=5
run --ranks $ranks -- "${in_own_directory[@]}" 10 || wrong "status $?"
! grep '^1[12] ' ./*/stats.000? || wrong "a file has rows from after the checkpoint"
has_rows 12 ../job/*/stats.000{0..4}
run --ranks 5 -- "${in_own_directory[@]}" 15 || wrong "status $? on five ranks again"
has_rows 15 ./*/stats.000{0..4}; hides_nothing
right "each file has each step once"

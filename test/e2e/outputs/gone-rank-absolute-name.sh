#!/bin/bash
# Three ranks make absolute names for their outputs from the working directory. The job saves step 10, and stops at step 12. A copy of it resumes on one rank.
# Wrong: the copy cuts the original's files. Right: it leaves them alone, and the original can still cut them. CONTROL=1 makes no copy.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
DIRECTORY=$PWD/ run --ranks 3 -- ../model 12 || no_setup "status $?"
control || (
  cp -a "$T/job" "$T/copy"; cp -a "$S" "$T/copied-store"; cd "$T/copy"; run_flags=(--store "$T/copied-store" --agent "--dir $T/second-disk")
  DIRECTORY=$PWD/ run --ranks 1 --max-failures 1 -- ../model 10
)
has_rows 12 stats.000{0..2}; hides_nothing
DIRECTORY=$PWD/ run --ranks 1 -- ../model 10 || wrong "status $?"
! grep '^1[12] ' stats.000? || wrong "a file has rows from after the checkpoint"
right "only the job itself cuts its files"

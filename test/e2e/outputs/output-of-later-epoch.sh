#!/bin/bash
# A job runs in three allocations. Its store is then replaced by a backup from the first, and later by a new one. Both times its output has a later epoch than the store.
# Wrong: the job is taken for one that has been replaced. Right: the store settles it, and each step is there once. CONTROL=1 keeps the store.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
job() { run --ranks 2 -- ../model "$@" || wrong "status $?"; has_rows "$1" stats.000{0,1}; hides_nothing; }
job 5
clock_was_fast # or any new epoch would be later than the output's
cp -a "$S" ../backup; job 10; job 15
control && right "each step is there once"
rm -r "$S" ../disk; mv ../backup "$S"
job 20 0
rm -r "$S" ../disk; new_store
job 10 7
right "each step is there once"

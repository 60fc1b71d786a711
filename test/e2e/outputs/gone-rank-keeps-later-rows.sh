#!/bin/bash
# A job with an output for each of its five ranks saves step 10, crashes at step 12, and resumes on two. It names them itself, and then by --output.
# Wrong: the files of the ranks that have gone keep their rows after step 10, so the files together have those steps twice.
# Right (promise 15): they end at step 10, and a return to five ranks goes on from there. CONTROL=1 resumes on five ranks.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
for HOW in path own; do
  export HOW; mkdir "$T/$HOW"; cd "$T/$HOW"
  [ $HOW = path ] || { new_store "$T/second"; run_flags[1]=$T/second; run_flags+=(--output 'stats.{rank:4}'); }
  run --ranks 5 --max-failures 1 -- sh -c '../model 20 12 12; touch died$KEDGE_LAUNCH.$KEDGE_RANK; until [ $(ls died$KEDGE_LAUNCH.* | wc -l) = 5 ]; do sleep 0.05; done; exit 1'
  grep -q '^12 ' stats.0004 || no_setup "the job did not get to step 12"
  ranks=2; control && ranks=5
  run --ranks $ranks -- ../model 10 || wrong "status $?"
  ! grep '^1[12] ' stats.000? || wrong "a file has rows from after the checkpoint"
  has_rows 10 stats.000{0,1}; hides_nothing
  run --ranks 5 -- ../model 15 || wrong "status $? on five ranks again"
  has_rows 15 stats.000{0..4}; hides_nothing
done
right "each file has each step once"

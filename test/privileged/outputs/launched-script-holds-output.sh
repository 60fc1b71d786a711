#!/bin/bash
# `kedge run` starts a script, which keeps an output open to add a last line. The rank runs on another machine.
# Wrong: that line goes to a deleted file. Right: a refusal, or each step once, and the line is in a cut. With CONTROL=1 the rank can see the script.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
apart="unshare --pid --fork --mount-proc"; control && apart=
for last in 10 20; do
  run --ranks 1 --max-failures 1 -- bash -c "exec 5>>stats.0000; $apart ../model $last 5>&- && echo late$last >&5" >../log 2>&1 ||
    { grep -q 'anew for each line' ../log && right "refused"; no_setup "$(cat ../log)"; }
  has_rows $last stats.0000
  grep -qx late$last stats.0000.cut-* || wrong "the script's line is lost"
done
[ ! -e stats.0000.kedge-old ] || wrong "the former files are left"
right "the script's lines are kept"

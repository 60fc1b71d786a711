#!/bin/bash
# A job is started by hand, on another machine than its script. Only after a clean end, and again after a crash, does the script open the output, to add a last line.
# Wrong: those lines go to deleted files. Right: a refusal, or each step once, and the lines are in stats.0000.kedge-old.
# With CONTROL=1 the script opens the file only for its line, which must follow the steps.
. "$(dirname "$0")/../../lib/lib.sh" local statistics
build statistics.c
cluster up --nodes 2 --racks 2
export WIDTH=20000
# As on another machine, the rank cannot see the script's processes.
by_hand() { on env HOW=path KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_LAUNCH=1 KEDGE_RUN="run$1" unshare --pid --fork --mount-proc sh -c './model "$@"; exit' - "$@"; }
resume() { by_hand "$1" >log 2>&1 5>&- 6>&- || { grep -q 'anew for each line' log && right "refused"; no_setup "$(cat log)"; }; }
by_hand 10 || no_setup "status $?"
control || exec 5>>stats.0000
by_hand 20 17 5>&- && no_setup "no crash"
control || exec 6>>stats.0000
resume 25; resume 30
if control; then
  echo end >>stats.0000
  { rows 30; echo end; } | cmp - stats.0000 && right "the script's line follows the steps"
  wrong "the output ends with $(tail -1 stats.0000)"
fi
echo late5 >&5; echo late6 >&6
resume 35; has_rows 35 stats.0000
[ "$(tail -qn1 stats.0000.kedge-old/* | grep -a late | sort | xargs)" = "late5 late6" ] && right "the script's lines are kept"
wrong "the script's lines are lost"

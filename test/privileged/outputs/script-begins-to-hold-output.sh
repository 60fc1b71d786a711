#!/bin/bash
# A job is started by hand, on another machine than its script. Only at its second start does the script keep the output open, to add a last line.
# Wrong: that line goes to a deleted file. Right: a refusal, or each step once, and then the line. With CONTROL=1 the script opens the file only for that line.
. "$(dirname "$0")/../../lib/lib.sh" local statistics
build statistics.c
cluster up --nodes 2 --racks 2
# As on another machine, the rank cannot see the script's processes.
by_hand() { on env HOW=path KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_LAUNCH=1 KEDGE_RUN="run$1" unshare --pid --fork --mount-proc ./model "$1"; }
by_hand 10 || no_setup "status $?"
control || exec 5>>stats.0000
by_hand 20 >log 2>&1 5>&- || { grep -q 'anew for each line' log && right "refused"; no_setup "$(cat log)"; }
control && exec 5>>stats.0000
echo end >&5
{ rows 20; echo end; } | cmp - stats.0000 && right "the script's line follows the steps"
wrong "the output ends with $(tail -1 stats.0000)"

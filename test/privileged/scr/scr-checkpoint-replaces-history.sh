#!/bin/bash
# Each dataset of an SCR job is both a checkpoint and an output, and appends a row to each rank's routed history file. SCR_CACHE_BYPASS is 1,
# with which the real library routes to the file itself, and the manual says that files "go only to their own paths". Nothing fails.
# Wrong: the program is given a new, empty file each time, which then replaces the history. Only the last row is left, and nothing is said.
# Right: no row is lost, or the call that would lose one fails. CONTROL=1 appends in an output that is no checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_more.c
cluster up --nodes 2 --racks 2 --plain-store
export SCR_CACHE_BYPASS=1
habit=history
control && habit=apart
job $habit 5; status=$?
rows=$(find . -name 'history.0*' -type f -exec cat {} + | sort -nu | xargs)
[ "$rows" = "1 2 3 4 5" ] && right "no row is lost"
[ $status != 0 ] && [[ $rows == 1* || -z $(kept id) ]] && right "the job was stopped before it lost a row"
wrong "status $status, and of the rows 1 to 5, all of the job's files together have: $rows"

#!/bin/bash
# A rank's wrapper script keeps the rank's output open by its name, and adds a line when the program has ended.
# Wrong: the line goes to a deleted file, and the job exits with 0. Right: the job is refused before it saves.
# With CONTROL=1 the wrapper opens the file only for that line.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
script='{ ../model 10 | cat; echo end; } >>stats.0000'; control && script='../model 10; echo end >>stats.0000'
run --ranks 1 --max-failures 1 -- bash -e -o pipefail -c "$script"; rc=$?
[ $rc != 0 ] && [ ! "$(steps durable)" ] && grep -q 'anew for each line' stats.0000* && right "refused"
{ rows 10; echo end; } | cmp - stats.0000 && right "the wrapper's line follows the steps"
wrong "status $rc, and the output ends with $(tail -1 stats.0000)"

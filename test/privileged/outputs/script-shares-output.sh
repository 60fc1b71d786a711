#!/bin/bash
# A rank keeps a protected output open, and so does the job script around `kedge run`, which adds a last line. A node is lost on the way.
# Wrong: the restore puts a copy in the file's place, so the script's line goes to a deleted file.
# Right: a refusal before the first step, or each step once, and then the line. With CONTROL=1 the script opens the file only for that line.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build late-appender.c
touch appended
[ -n "$CONTROL" ] || exec 5>>history
# As on another machine, the ranks cannot see the script's processes.
run -- unshare --pid --fork --mount-proc "$T/model" >../log 2>&1 </dev/null 5>&- & job=$!
within 120 eval 'test -e at-3 || grep -q "anew for each line" ../log' || no_setup "$(cat ../log)"
[ -e at-3 ] || wait $job || right "refused"
echo FROZEN > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 0 ] || no_setup "status $rc"
[ -z "$CONTROL" ] || exec 5>>history
echo end >&5
[ "$(xargs < history)" = "1 2 3 4 5 6 end" ] && right "the script's line follows the steps"
wrong "the output has $(xargs < history)"

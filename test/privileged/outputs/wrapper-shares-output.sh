#!/bin/bash
# A rank keeps a protected output open, and so does its wrapper script, which adds a line when the program has ended. A node is lost on the way.
# Wrong: the restore puts a copy in the file's place, so the wrapper's line goes to a deleted file.
# Right (C14), as in 0.3.0: each step once, and then the line. With CONTROL=1 the wrapper opens the file only for that line.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build late-appender.c
touch appended
script='{ ../model | cat; [ $KEDGE_RANK = 0 ] || echo end; } >>history'
[ -z "$CONTROL" ] || script='../model; [ $KEDGE_RANK = 0 ] || echo end >>history'
run -- sh -c "$script" >../log 2>&1 </dev/null & job=$!
within 60 test -e at-3 || no_setup "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 0 ] || no_setup "status $rc"
[ "$(xargs < history)" = "1 2 3 4 5 6 end" ] && right "the wrapper's line follows the steps"
wrong "the output has $(xargs < history)"

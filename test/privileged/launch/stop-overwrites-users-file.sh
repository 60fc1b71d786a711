#!/bin/bash
# The store is the run's own directory, after `kedge init .`. The user later keeps notes there, in a file called `stopped`.
# A job is halted before its first checkpoint.
# Wrong: `kedge run` replaces the user's file with one of its own.
# Right (promise 8): Kedge never deletes a file that it did not write.
# With CONTROL=1 the file has another name.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
cd "$S"
name=stopped; control && name=notes
echo "the user's notes" >$name
run --stop-wait 1s -- "$T/rank" touchbusy awaitnever &
await test -e busy; await op halt; wait $!
[ "$(cat $name)" = "the user's notes" ] || wrong "the user's file $name now holds: $(cat $name)"
right "the user's file is as it was"

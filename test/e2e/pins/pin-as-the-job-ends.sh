#!/bin/bash
# The operator pins a checkpoint that is only saved, after `kedge run` has last looked at the pins and before it ends its agents.
# The store would need minutes for that checkpoint, and takes the job's small last one at once.
# Wrong: the pin is confirmed, and `kedge run` exits with 0, though the store lacks it.
# Right (promise 13): the pin is refused or drained, or the status is not 0. With CONTROL=1 the pin comes earlier, and the store is fast.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
build "$HERE/large-then-small.c" job/model
run_flags+=(--hosts 'a[1-2]')
touch go; begin z --leg 1 -- ./model 1; ends z 0; rm go
begin a --leg 2 --agent "--drain-rate=$(control && echo 1GB/s || echo 30kB/s)" -- ./model 3
says a 'saved step 2'
leg=$(echo "$S"/legs/[0-9]*) id=$(id_of 2)
if control; then
  op pin "$id"; pinned=$?
  touch go
else # A FIFO in place of the first leg's file holds `kedge run` just before it records the second.
  mv "$leg" whole; mkfifo "$leg"; touch go
  exec 3>"$leg"
  op pin "$id"; pinned=$?
  cat whole >&3; mv whole "$leg"; exec 3>&-
fi
wait "$a" && [ $pinned = 0 ] && [[ $(steps durable) != *2* ]] && wrong "status 0, but the pin is not durable: $(op list)"
right "no pin was left behind"

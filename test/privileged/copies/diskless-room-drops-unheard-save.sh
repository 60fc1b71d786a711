#!/bin/bash
# Diskless nodes save step 16. Before its drain, the 16 that keep its record stand still. The other 17 start an epoch, and a run restores step 10
# on four of them, whose memory is full of later copies. Its calls are skipped, it ends with nothing saved, and the first nodes wake.
# Wrong: those copies were given up for those calls, so the job goes on from step 10.
# Right: it goes on from step 16.
# With CONTROL=1 there is no such run.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4096 GOMAXPROCS=2
flags=(A --diskless --keep 3 --memory 42MiB --restore-wait 3s)
for i in {10..25}; do agent "k$i" "r$((i % 2))" "${flags[@]}" --memory 1GiB; done; up 16
play first "$(echo k{10..25} k{10..25})" 9 durable || no_setup "$(cat first)"
for i in {10..26}; do agent "x$i" "r$((i % 2))" "${flags[@]}"; done; up 33
places=$(echo {k,x}{10..25})
launch first "$places" 10 durable awaitgo {11..16}
await said first "durable step 10"; mv "$S" away; touch go
ended || no_setup "$(cat first)"
keepers=$(for i in {10..25}; do echo "${pid[k$i]}"; done)
kill -STOP $keepers; mv away "$S"; up 17
made_room() { op events | grep '"lost"'; }
if ! control; then
  TRY=30 launch second "$(echo x{10..13}{,,,,,,,})" $(for call in {1..12}; do echo awaitc$call t11 touchd$call; done) awaitnever
  for call in {1..12}; do
    touch c$call; await test -e d$call
    ! within 3 made_room || break
  done
  crash
fi
kill -CONT $keepers; up 33
play third "$places"; grep -s '^rank 0' second third; op list
[ "$(restored third)" -gt 10 ] || wrong "step 16 is the newest that was ever saved, and all nodes are back, but the restore took step $(restored third)"
right "the restore took step $(restored third)"

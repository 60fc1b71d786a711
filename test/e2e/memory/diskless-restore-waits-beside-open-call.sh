#!/bin/bash
# As diskless-restore-no-room, but all ranks make the last call, and the nodes have no room for a drain's copy. They are full of the last checkpoint,
# and of that call, which the dead voters may have committed for all that the new leader knows.
# Wrong: restores fail until a person gives those copies up.
# Right (promises 4 and 7): the restore waits for the drain of step 10, and the job then saves again.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192
start() { agent "$1" "r$((${1#?} % 2))" A --diskless --keep 1 --memory 35MiB --drain-rate 4MB/s --restore-wait 2s; }
for n in s0 s1 s2; do start $n; done; up 3
await holds status "sum(n['voter'] for n in j['nodes']) == 3"
ranks="n0 n1 n2 n3 n4 n5"
for n in $ranks; do start "$n"; done; up 9
launch first "$ranks" 10 awaitgo c20 sleep2 touchcalled awaitnever
await said first "saved step 10"
mv "$S" away; stop s0 s1 # with no store, no new epoch begins that would commit the call
touch go; await test -e called
crash; mv away "$S"; up 7
play second "$ranks" 20; grep '^rank 0' second
[ "$(restored second)" = 10 ] && said second "saved step 20" || wrong "the job does not go on"
! op events | grep '"lost"' || wrong "copies were given up before a save"
right "the job went on by itself"

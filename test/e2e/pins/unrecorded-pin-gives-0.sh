#!/bin/bash
# A job pins step 20 while the store is away, and its allocation ends before the store is back. The next has other nodes, and finishes the job.
# It cannot know of the pin (journal/bugs/unrecorded-pin-gives-0.md).
# Right (promise 13): the call and its wait have said KEDGE_UNRECORDED, and agents on the first nodes still bring the pin to the store.
# With CONTROL=1 the store stays, and is only slow, and the next allocation fails for want of the pin.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in 0 1 2; do agent "$1$n" "r$n" "$2" --nodes 3 --restore-wait 3s --heartbeat 1s "${@:3}"; done; up 3; }
start n first; play zeroth "n0 n1" 10 durable || no_setup "$(cat zeroth)"; stop n0 n1 n2
start n second --drain-rate 10B/s
launch first "n0 n1" touchrestored awaitaway w20 awaitnever
await test -e restored
control || mv "$S" "$S.away"
touch away; await said first "saved step 20"
stop n0 n1 n2; crash
control || mv "$S.away" "$S"
start m third
if timeout 100 "$K" run --store "$S" --ranks 2 -- ./rank 30 >log 2>&1; then
  said first "unrecorded w20" && said first "unrecorded wait step 20" || wrong "nobody was told of the pin: $(cat first log)"
fi
stop m0 m1 m2; start n fourth
op drain --wait --timeout 100s
holds list "[c for c in j if c['step'] == 20 and c['pinned'] and c['state'] == 'durable']" || wrong "the first nodes have not brought the pin: $(op list)"
right "the program was told, and the first nodes have brought the pin"

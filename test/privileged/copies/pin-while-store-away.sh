#!/bin/bash
# A job pins step 20 while the store is away. The call returns KEDGE_UNRECORDED, and the job waits for the save. The allocation ends before the
# store is back. The next one has other nodes, and goes on from step 10.
# Wrong: the wait returned KEDGE_OK, the pin is neither kept nor listed as missed, and `kedge drain --wait` gives 0.
# Right (promise 13): a pin whose wait returned KEDGE_OK is kept, or the operator is told. The save itself does not wait for the store.
# With CONTROL=1 the store stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1 2; do agent "n$i" "r$i" A --nodes 3; done; up 3
TRY=30 KEDGE_REQUIRED_TIMEOUT=30 launch first "n0 n1" 10 durable awaitaway w20 touchcalled awaitnever
await said first durable
control || mv "$S" "$S.away"
touch away
await test -e called
within 120 said first "saved step 20" || wrong "the outage held up the save: $(cat first)"
said first "unrecorded wait step 20" && right "the wait did not vouch for the pin"
cat first
stop n0 n1 n2; crash
control || mv "$S.away" "$S"
for i in 0 1 2; do agent "m$i" "r$i" B --nodes 3 --restore-wait 3s; done; up 3
play second "m0 m1" 30 durable || right "the next run is refused: $(cat second)"
op list
op drain --wait --timeout 60s || right "the drain tells of the pin"
holds status "j['missed_pins'] or any(c['pinned'] for c in j['checkpoints'])" || wrong "the pin of step 20 was reported saved; now nothing lists it, and drain --wait gives 0"
right "the pin is listed"

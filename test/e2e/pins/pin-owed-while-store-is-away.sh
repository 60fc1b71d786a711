#!/bin/bash
# A job pins step 20 while the store is away, and its allocation ends before the store is back. The next allocation has other nodes.
# Wrong: the call succeeded, and the next allocation has no word of the pin, so `kedge run` and `kedge drain --wait` exit with 0.
# Right (promise 13): the call returns KEDGE_UNRECORDED, or the pin is kept or listed as missed. With CONTROL=1 the store stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1 2; do agent "n$i" "r$i" A --nodes 3 --attempt-deadline 1h; done; up 3
launch first "n0 n1" 10 durable "await$T/away" q20 "touch$T/called" "await$T/never"
await said first durable
control || mv "$S" "$S.away"
touch "$T/away"
# Either rank's call may be the first to return.
within 120 test -e "$T/called" && ! grep -q "missed q20" "$T/first" || wrong "the outage cost the pin, or held the job up"
if grep -q "unrecorded q20" "$T/first"; then
  control && wrong "the store was there"
  within 120 said first "unrecorded q20" && within 120 grep -q "^rank 1 unrecorded q20" "$T/first" && right "each rank's call said so"
fi
stop n0 n1 n2; crash
control || mv "$S.away" "$S"
for i in 0 1 2; do agent "m$i" "r$i" B --nodes 3; done; up 3
play second "m0 m1" 30 durable || no_setup "the second run: $(cat "$T/second")"
within 60 holds status "j['missed_pins'] or any(c['pinned'] for c in j['checkpoints'])" || wrong "the pinned call succeeded, and Kedge has no word of it"

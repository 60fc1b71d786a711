#!/bin/bash
# A job of one node, not under `kedge run`, pins step 20. The call succeeds, and the node is lost for good before the slow store has the checkpoint.
# Wrong: the next allocation has no word of the pin.
# Right (promise 13): `kedge status` lists it as missed. With CONTROL=1 the store is fast, the job waits for it, and nothing is listed.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192
rate=20KB/s want="[20]"; control && rate=1GB/s want="[]"
agent a r0 A --nodes 1 --drain-rate $rate; up 1
launch first a q20 ${CONTROL:+durable} "touch$T/called" "await$T/never"
await test -e "$T/called"
stop a; crash
agent b r0 B --nodes 1; up 1
missed() { [ "$(ask status "[m['step'] for m in j.get('missed_pins') or []]")" = "$want" ]; }
within 120 missed || wrong "the missed pins are not $want: $(op status)"

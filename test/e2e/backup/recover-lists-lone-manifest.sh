#!/bin/bash
# The agents die between the two copies of step 20's manifest. A directory in the place of the second holds them there. The operator runs `kedge recover`, and the agents start again.
# Wrong: step 20 is listed as durable, and nobody writes the second copy. `kedge verify --store-only` reports damage.
# Right (promise 2): a checkpoint that is called durable has all of its files. With CONTROL=1 nobody runs `kedge recover`.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
begun() { drain=$(find "$S/checkpoints" -name "$(saved_id first 20)-*"); [ -n "$drain" ]; }
start A; play zeroth "a b" 10 durable || no_setup "the first run: $(cat "$T/zeroth")"
stop a b
start B --drain-rate 200KB/s; play first "a b" 20 || no_setup "the second run: $(cat "$T/first")"
within 120 begun || no_setup "step 20 does not drain"
manifest=$drain/manifest-$(saved_id first 20)
mkdir -p "$manifest.copy/busy" || no_setup "step 20 drained too soon"
within 120 test -f "$manifest" || no_setup "step 20 has no manifest"
stop a b; rm -r "$manifest.copy"
[ -n "$CONTROL" ] || op recover || no_setup "recover"
start C; op drain --wait || no_setup "the drain"
stop a b
op verify --store-only || wrong "a durable checkpoint lacks a file"

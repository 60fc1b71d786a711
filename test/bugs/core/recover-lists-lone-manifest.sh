#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The agents die between the two copies of step 20's manifest. A directory in the place of the second holds them there. The operator runs `kedge recover`, and the agents start again.
# Wrong: step 20 is listed as durable, and nobody writes the second copy. `kedge verify --store-only` reports damage.
# Right (promise 2): a checkpoint that is called durable has all of its files. With CONTROL=1 nobody runs `kedge recover`.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
begun() { drain=$(find "$store/checkpoints" -name "$(id_of first 20)-*"); [ -n "$drain" ]; }
start A; run zeroth "a b" 10 durable || nope "the first run: $(cat "$d/zeroth")"
stop a b
start B --drain-rate 200KB/s; run first "a b" 20 || nope "the second run: $(cat "$d/first")"
within 30 begun || nope "step 20 does not drain"
manifest=$drain/manifest-$(id_of first 20)
mkdir -p "$manifest.copy/busy" || nope "step 20 drained too soon"
within 30 test -f "$manifest" || nope "step 20 has no manifest"
stop a b; rm -r "$manifest.copy"
[ -n "$CONTROL" ] || op recover || nope "recover"
start C; op drain --wait || nope "the drain"
stop a b
op verify --store-only || { echo "a durable checkpoint lacks a file"; exit 1; }

#!/bin/bash
# Step 200 is saved and not durable, and the operator rolls back to step 100. The next agents get a --keep that their --disk can never hold, so every call fails with KEDGE_ENOROOM.
# Wrong: the leader takes that for a shortage, and deletes the only copies of step 200, though no deletion can make room and the job saves nothing.
# Right (promises 7 and 11; "`kedge rollback` can still take it while it is kept"): step 200 can still be gone back to.
# CONTROL=1 makes no call.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local i; for i in 0 1; do agent "n$i" "r$i" "$1" --nodes 2 --disk 64MiB "${@:2}"; done; up 2; }
start A
play first "n0 n1" 100 durable || no_setup "the first run: $(cat "$T/first")"
stop n0 n1; start B --drain-rate 1KB/s
play second "n0 n1" 200 || no_setup "the second run: $(cat "$T/second")"
op rollback "$(saved_id first 100)" --timeout 110s || no_setup "the rollback"
stop n0 n1; start C --keep 500
words=(); [ -n "$CONTROL" ] || for step in $(seq 101 120); do words+=("t$step" sleep0.3); done
play third "n0 n1" "${words[@]}"
[ -n "$CONTROL" ] || grep -q "missed t101: -8" "$T/third" || no_setup "the calls did not fail for want of room: $(cat "$T/third")"
op list
op rollback "$(saved_id second 200)" --timeout 110s && play fourth "n0 n1" && [ "$(restored fourth)" = 200 ] && exit 0
wrong "step 200 was deleted, and nothing was saved in its place"

#!/bin/bash
# A purge takes a pin's files from the store. `kedge drain --wait` finds that, and has the nodes write them again. The store's log is late with
# its next entry (a directory has that name for a while), and the agents end once the command has returned. Under `kedge run` that needs no delay, in one of three tries.
# Wrong: the command says "it is durable" while the log still has the files as bad. `kedge list` then calls the pin lost, and `kedge rollback` refuses it.
# Right (promise 13): after a status of 0, the store has the pin as durable. CONTROL=1 purges nothing.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in a b; do agent $n $n one --nodes 2 --drain-rate 100KB/s; done; up 2
play out "a b" p10 durable || no_setup "$(cat "$T/out")"
stored() { op list --store-only --json 2>/dev/null | grep -q "\"state\":\"$1\""; }
files() { [ "$(find "$S/checkpoints" -name '*.bundle' | wc -l)" = 2 ]; }
[ -n "$CONTROL" ] || rm "$S"/checkpoints/*/*/*.bundle
{ op drain --wait --timeout 120s; echo $? >"$T/status"; } & drain=$!
if [ -z "$CONTROL" ]; then
    logged() { [ -n "$(logged_as_lost)" ]; }
    within 120 logged || no_setup "the purge was not logged"
    top=$(find "$S/log" -name '????????????' -printf '%f\n' | sort | tail -1)
    next=$S/log/$(printf %012d $((10#$top + 1)))
    mkdir "$next" && logged || no_setup "the mending came first"
    within 120 files
    within 10 test -s "$T/status" || rmdir "$next" # it waits for the log, as it should
fi
wait $drain; stop a b; [ ! -d "$next" ] || rmdir "$next"
[ "$(cat "$T/status")" = 0 ] || right "the command failed"
if stored lost; then op list --store-only; op rollback --step 10; wrong "drain --wait succeeded, and the store lists the pin as lost"; fi
echo "RIGHT: the pin is durable"

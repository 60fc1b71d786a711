#!/bin/bash
# The store's log is copied during a rollback from step 30 to step 20. A directory in the place of the manifest's second copy holds the rollback meanwhile.
# The rollback becomes durable, and the nodes get its record. The agents die, the log is replaced by the copy, and they start again in the same allocation.
# Wrong: they accept the log and pass the rollback over, so the job resumes from step 30.
# Right (promise 4): it resumes from step 20. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n A --nodes 2 --keep-durable 3; done; up 2; }
kept() { [ -n "$(find "$T/$1" -name "$id.record")" ]; }
start; play first "a b" 10 durable 20 durable 30 durable || no_setup "the first run: $(cat "$T/first")"
id=$(($(saved_id first 30) + 1))
manifest=$(echo "$S/checkpoints/$(saved_id first 20)"-*)/manifest-$id
mkdir -p "$manifest.copy/busy"
op rollback "$(saved_id first 20)" >"$T/rollback" 2>&1 & rollback=$!
within 120 test -f "$manifest" || no_setup "the rollback has no manifest"
cp -a "$S/log" "$T/log" || no_setup "the copy"
rm -r "$manifest.copy"
wait "$rollback" || no_setup "the rollback: $(cat "$T/rollback")"
for n in a b; do within 120 kept $n || no_setup "no record"; done
stop a b
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; }
start; play second "a b" || no_setup "the second run: $(cat "$T/second")"
op list
[ "$(restored second)" = 20 ] || wrong "the job resumed from step $(restored second), after a rollback to step 20"

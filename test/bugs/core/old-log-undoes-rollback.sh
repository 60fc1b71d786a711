#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store's log is copied during a rollback from step 30 to step 20. A directory in the place of the manifest's second copy holds the rollback meanwhile.
# The rollback becomes durable, and the nodes get its record. The agents die, the log is replaced by the copy, and they start again in the same allocation.
# Wrong: they accept the log and pass the rollback over, so the job resumes from step 30.
# Right (promise 4): it resumes from step 20. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in a b; do agent $n r$n A --nodes 2 --keep-durable 3; done; up 2; }
kept() { [ -n "$(find "$d/$1" -name "$id.record")" ]; }
start; run first "a b" 10 durable 20 durable 30 durable || nope "the first run: $(cat "$d/first")"
id=$(($(id_of first 30) + 1))
manifest=$(echo "$store/checkpoints/$(id_of first 20)"-*)/manifest-$id
mkdir -p "$manifest.copy/busy"
op rollback "$(id_of first 20)" >"$d/rollback" 2>&1 & rollback=$!
within 30 test -f "$manifest" || nope "the rollback has no manifest"
cp -a "$store/log" "$d/log" || nope "the copy"
rm -r "$manifest.copy"
wait "$rollback" || nope "the rollback: $(cat "$d/rollback")"
for n in a b; do within 30 kept $n || nope "no record"; done
stop a b
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
start; run second "a b" || nope "the second run: $(cat "$d/second")"
op list
[ "$(restored second)" = 20 ] || { echo "the job resumed from step $(restored second), after a rollback to step 20"; exit 1; }

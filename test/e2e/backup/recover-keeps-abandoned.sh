#!/bin/bash
# The rule keeps the last 3. The job is rolled back from step 30 to step 20, and the agents die between the rollback's manifest and its log entry. A directory in the
# place of the manifest's second copy holds them there. No log is lost. The operator runs `kedge recover`, and the job goes on from step 20 to step 40.
# Wrong: the abandoned step 30 is never marked as passed over. It counts for the rule, and step 10 is deleted.
# Right (promise 8): the job's last three are steps 10, 20 and 40, and all are kept. With CONTROL=1 nobody runs `kedge recover`.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 --keep-durable 3; done; up 2; }
gone() { [ -z "$(find "$S/checkpoints" -name "manifest-$(saved_id first 10)")" ]; }
start A; play first "a b" 10 durable 20 durable 30 durable || no_setup "the first run: $(cat "$T/first")"
manifest=$(echo "$S/checkpoints/$(saved_id first 20)"-*)/manifest-$(($(saved_id first 30) + 1))
mkdir -p "$manifest.copy/busy"
"$K" rollback "$(saved_id first 20)" --store "$S" >/dev/null 2>&1 & pid[rollback]=$!
within 120 test -f "$manifest" || no_setup "the rollback has no manifest"
stop rollback a b; rm -r "$manifest.copy"
[ -n "$CONTROL" ] || op recover || no_setup "recover"
start B; play second "a b" 40 durable || no_setup "the second run: $(cat "$T/second")"
[ "$(restored second)" = 20 ] || no_setup "the rollback did not take effect"
within 10 gone; op list
! gone || wrong "step 10 was deleted, and the abandoned step 30 counts in its place"

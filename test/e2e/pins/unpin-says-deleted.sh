#!/bin/bash
# The agents end while the job's newest checkpoint, a pin, is only on the nodes. The operator unpins it.
# Wrong: `kedge unpin` says that it is deleted, and the next run resumes from it.
# Right: it says only that it is unpinned.
# With CONTROL=1 the agents still run.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local i; for i in 0 1; do agent a$i r$i "$1" --nodes 2 --drain-rate 1KB/s; done; up 2; }
start A
play first a0 p10 || no_setup "the first run: $(cat "$T/first")"
[ -n "$CONTROL" ] || stop a0 a1
op unpin "$(saved_id first 10)" | tee "$T/said"
[ -n "$CONTROL" ] || start B
play second a0; cat "$T/second"
[ "$(restored second)" = 10 ] && grep -q Unpinned "$T/said" || no_setup "the unpin or the second run"
! grep -q deleted "$T/said"

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The agents end while the job's newest checkpoint, a pin, is only on the nodes. The operator unpins it.
# Wrong: `kedge unpin` says that it is deleted, and the next run resumes from it.
# Right: it says only that it is unpinned.
# With CONTROL=1 the agents still run.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local i; for i in 0 1; do agent a$i r$i "$1" --nodes 2 --drain-rate 1KB/s; done; up 2; }
start A
run first a0 p10 || nope "the first run: $(cat "$d/first")"
[ -n "$CONTROL" ] || stop a0 a1
op unpin "$(id_of first 10)" | tee "$d/said"
[ -n "$CONTROL" ] || start B
run second a0; cat "$d/second"
[ "$(restored second)" = 10 ] && grep -q Unpinned "$d/said" || nope "the unpin or the second run"
! grep -q deleted "$d/said"

#!/bin/bash
# `kedge run` is started on running agents while their store stands still, which it does for longer than one look for the leader.
# Wrong: it exits with 3, as if there were no agents.
# Right: it waits for the store, and runs the job. CONTROL=1 freezes nothing.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
control || cluster freeze store
timeout -k 5 200 "$K" run --dir "$T/k" -- true >log 2>&1 & run=$!
control || { within 120 test -s log || no_setup "it said nothing"; cluster thaw store; }
wait $run; status=$?
cat log
[ $status = 0 ] || wrong "exit $status"
right "the job ran"

#!/bin/bash
# `kedge run --store` is started while the agents that serve the store are frozen, so it starts one of its own. They then thaw.
# Wrong: the store refuses the new agent, and the job waits for it until --node-wait is over.
# Right: the job runs on the cluster that serves the store. CONTROL=1 freezes nothing.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2 --plain-store
control || cluster freeze all
timeout -k 5 240 "$K" run --store "$S" --agent "--dir $T/disk --socket $T/own.sock" --node-wait 30s -- true >log 2>&1 & run=$!
control || { await grep -q 'starting agents' log; cluster thaw all; }
wait $run; status=$?
cat log
[ $status = 0 ] || wrong "exit $status"
right "the job ran"

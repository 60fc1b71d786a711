#!/bin/bash
# All of a job's nodes freeze, and their remote shells do not end.
# Wrong: `kedge run` waits for as long as that lasts.
# Right (run.md): "Kedge waits --node-wait and stops", with 75. With CONTROL=1 the two spares stay.
# Takes about 95 s.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build_rank
run --node-wait 10s -- ../rank 1 durable touchdurable awaitend >log 2>&1 & job=$!
await test -e durable
for host in h1 h2 $(control || echo h3 h4); do echo FROZEN >"$G/$host/freezer.state"; done
control && touch end
within 220 test ! -e /proc/$job || { cat log; wrong "it still waits"; }
wait $job; status=$?
cat log
[ $status = "$(control && echo 0 || echo 75)" ] || wrong "status $status"
right "status $status"

#!/bin/bash
# 64 agents start on a new store, which stands still for its first 2.5 s, as a real one may when a crowd arrives.
# Wrong: an agent rests long after its one slow read, so the last joins over 30 s after the cluster has formed.
# Right: all have joined within 15 s of the first. With CONTROL=1 the store does not stand still.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents served
serve_store --rate 100MB/s
S=$served store_made=1
"$K" init "$S" >/dev/null || no_setup "no store"
control || kill -STOP "$server"
for i in $(seq 64); do agent "n$i" "rack$((i % 4))" one --nodes 64 --diskless --memory 64MB; done
have_asked() { [ "$(ss -Htnp state established | grep -o 'pid=[0-9]*' | sort -u | wc -l)" -ge 48 ]; } # only this script's connections are in sight
control || within 20 have_asked
sleep 2.5
kill -CONT "$server"
joined() { [ "$(grep -l 'joining epoch' n*.log | wc -l)" -ge "$1" ]; }
within 120 joined 1 || wrong "no agent has joined"
within 15 joined 64 || wrong "15 s after the first agent, only $(grep -l 'joining epoch' n*.log | wc -l) of 64 have joined"
right "all have joined"

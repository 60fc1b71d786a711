#!/bin/bash
# 32 ranks on one node load by value what 128 ranks on 4 nodes saved: 1,000 blocks each, and 32 MiB in all. The agent kept the sources'
# indexes by their number of regions, whatever their size, and each rank's requests had workers and buffers of their own.
# Right (promise 7): it takes at most the cap of 64 MiB, plus 384 MiB, plus a quarter of the node's state: 456 MiB.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build many-fields.c; cluster up --nodes 4 --racks 2 --plain-store
model=(./model 1000 4096)
timeout -k 10 300 "$K" run --dir "$T/k" --ranks 128 --max-failures 1 -- "${model[@]}" >log 2>&1 || no_setup "$(tail -3 log)"
cp -a "$S" copy; cluster down
"$K" agent --store copy --dir disk --domain r0 --nodes 1 --memory 64MiB --listen 127.0.0.1:0 2>agent.log & agent=$!
await "$K" status --store copy
for rank in $(seq 0 31); do KEDGE_RUN=b KEDGE_RANK=$rank KEDGE_SIZE=32 timeout 300 "${model[@]}" >>loads 2>&1 & loaders+=($!); done
wait "${loaders[@]}"
[ "$(grep -c loaded loads)" = 32 ] || wrong "the load failed: $(sort -u loads | head -3)"
peak=$(awk '/VmHWM/ { print int($2 / 1024) }' /proc/$agent/status)
((peak <= 456)) && right "the agent's peak was $peak MiB"
wrong "the agent's peak was $peak MiB, where promise 7 allows 456"

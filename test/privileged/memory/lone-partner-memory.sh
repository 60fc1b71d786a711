#!/bin/bash
# 32 nodes of 32 MiB each are in one rack, and one idle node in another, so it is the partner of all. The network carries 2 Gbit/s.
# Wrong: that agent takes 2 MiB for each stream of each sender while the bytes come, up to 16 MiB a sender, with no bound on the
# sum. It goes far past its bound, and past --memory, and keeps the memory for 10 minutes and more.
# Right (promise 7): "Besides those [caps], an agent needs at most 384 MiB plus a quarter of its node's state".
# With CONTROL=1, four idle nodes share the other rack. Needs root, for a network namespace of its own.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
{ ip link set lo up && tc qdisc add dev lo root tbf rate 2gbit burst 1mb latency 20ms; } || no_setup "the network"
n=32; spares=(s1); [ -z "$CONTROL" ] || spares+=(s2 s3 s4)
flags=(--drain-rate 100KB/s --nodes $((n + ${#spares[@]})))
for s in "${spares[@]}"; do agent "$s" r2 A "${flags[@]}" --memory 1MiB; done; up ${#spares[@]}
for i in $(seq $n); do agent "n$i" r1 A "${flags[@]}"; done; up ${#pid[@]}
KB=32768 play out "$(seq -f n%g $n | xargs)" 1 || no_setup "the run: $(grep -v restored "$T/out" | head -3)"
most=$(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/${pid[s1]}/status")
echo "s1 has no ranks and --memory 1MiB, and took $most MiB"
[ "$most" -le 385 ]

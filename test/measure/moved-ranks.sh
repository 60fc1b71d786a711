#!/bin/bash
# What it costs that a spare moves other nodes' ranks. A real Slurm has $NODES nodes of 2 ranks and $MIB of state each, and a spare at the end.
# Each has a link of $MBIT. Node $LOST dies, and the model starts again for $SETUP_MS. With ORDER=1 the nodes stay in order, as a large job's do.
# It prints the slowest rank's time in kedge_restore, and what the nodes received from the loss until then. $AGENT has flags for the agents.
# Needs: root, slurm-wlm munge iproute2 util-linux
# shellcheck disable=SC1091,SC2015,SC2016,SC2086,SC2164 # like the script tests, it has their library
. "$(dirname "$0")/../lib/lib.sh" slurm
nodes=${NODES:-12} mib=${MIB:-64} lost=${LOST:-1}
start_slurm $((nodes + 1))
limit=(root tbf rate "${MBIT:-200}mbit" burst 256kb latency 50ms)
for ((i = 0; i <= nodes; i++)); do
  tc qdisc add dev n$i "${limit[@]}" && nsenter --target "$(cat n$i.pid)" --net tc qdisc add dev eth0 "${limit[@]}" || no_setup "the network"
done
mkdir job; cd job; touch restores
build read-ahead.c job/model; new_store
printf '#!/bin/sh\nKEDGE_RANK=$SLURM_PROCID KEDGE_SIZE=$SLURM_NTASKS exec ./model %d %d\n' $((mib * nodes)) "${SETUP_MS:-10000}" >rank; chmod +x rank
SLURM_MPI_TYPE=none sbatch -Q -o job.out --nodes=$((nodes + 1)) --ntasks-per-node=2 --no-kill \
  --wrap "kedge run --store $S --spares 1 --agent '${AGENT:-}' -- srun ${ORDER:+-m block:block} ./rank; echo \$? >status"
is_durable() { [ "$(steps durable)" = 1 ]; }
within 120 is_durable || no_setup "$(cat job.out)"
received() { awk -v lost="n$lost:" '$1 ~ /^n[0-9]+:/ && $1 != lost { sum += $10 } END { printf "%d", sum / 2^20 }' /proc/net/dev; }
before=$(received)
node_off "$lost"
within 120 job_said 'resumed from' || wrong "$(cat job.out)"
moved=$(($(received) - before))
has_resumed() { [ "$(grep -c '^1 ' restores)" = $((2 * nodes)) ]; }
within 120 has_resumed || wrong "$(cat job.out)"
[ -z "${VERBOSE:-}" ] || cat job.out
awk -v moved=$moved '$1 && $3 > most { most = $3 } END { printf "%.2f s in the restore; %d MiB received; ", most, moved }' restores
grep -o 'resumed from.*' job.out

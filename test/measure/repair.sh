#!/bin/bash
# How long a job is one fault from falling back. A real Slurm has $NODES nodes with $MIB of noise each, in racks of $RACK, and $SPARES more.
# Each has a link of $MBIT each way, and the store takes next to nothing. After two saves, the nodes $LOST lose power, and the model starts
# again for $SETUP seconds. $AGENT has flags for the agents, and with $ROWS the racks are dealt into so many rows.
# With $DRAIN, the store takes that rate, and has the first save. With $AGAIN, the busiest survivor is lost too, so many seconds later.
# It prints the step resumed from, and the seconds from the loss until the leader has noticed it, the job has resumed,
# and the newest and both checkpoints have all their copies.
# The links' limit is what the busiest survivor needs to send its copies of the newest once.
# Needs: root, slurm-wlm munge iproute2 util-linux
# shellcheck disable=SC1091,SC2015,SC2016,SC2086,SC2164 # like the script tests, it has their library
. "$(dirname "$0")/../lib/lib.sh" slurm
nodes=${NODES:-8} spares=${SPARES:-2} mib=${MIB:-48} mbit=${MBIT:-100} lost=${LOST:-3}
start_slurm $((nodes + spares))
limit=(root tbf rate "${mbit}mbit" burst 256kb latency 50ms)
for ((i = 0; i < nodes + spares; i++)); do
  tc qdisc add dev n$i "${limit[@]}" && nsenter --target "$(cat n$i.pid)" --net tc qdisc add dev eth0 "${limit[@]}" || no_setup "the network"
  echo "n$i ${ROWS:+row$((i / ${RACK:-2} % ROWS))/}r$((i / ${RACK:-2}))" >>racks
done
mkdir job; cd job; build_rank; new_store
cat >model <<END
#!/bin/sh
export KEDGE_RANK=\$SLURM_PROCID KEDGE_SIZE=\$SLURM_NTASKS KB=$((mib << 10))
[ -e saved ] || exec $T/rank 1 ${DRAIN:+durable} 2 touchsaved awaitend
sleep ${SETUP:-0}
date +%s.%N >>called
exec $T/rank touchresumed.\$KEDGE_RANK awaitend
END
chmod +x model
SLURM_MPI_TYPE=none sbatch -Q -o job.out --nodes=$((nodes + spares)) --ntasks-per-node=1 --no-kill \
  --wrap "kedge run --store $S --spares $spares --agent '--drain-rate ${DRAIN:-10kB/s} --topology $T/racks ${AGENT:-}' -- srun ./model"
within 180 test -e saved || no_setup "$(cat job.out)"
[ -n "${DRAIN:-}" ] || sleep 8 # for the lead to settle
op status --json >before.json
export -f node_off
python3 "$HERE/repair.py" "$K" "$S" "$lost" "$mib" "$mbit" ${AGAIN:-} || wrong "$(cat job.out)"
[ -z "${VERBOSE:-}" ] || { cat job.out; op events; }

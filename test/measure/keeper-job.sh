#!/bin/bash
# What a change of allocation costs on a private Slurm, which has room for one large job and an eighth as many keepers. Needs root.
#
#   WAY=store go run ./test/run -v test/measure/keeper-job.sh     (or WAY=keepers)
#
# Halyard's drain of 1,024 s is scaled to DRAIN seconds. A link moves a node's state 256 times as fast, as there, and the model's start
# takes 0.29 drains. The job stands still from one allocation's last step to the next one's first, less the time in which Slurm gave it no large job.
# shellcheck disable=SC1091,SC2015,SC2034,SC2164 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" slurm slowfs
nodes=${NODES:-16} drain=${DRAIN:-32} allocations=${ALLOCATIONS:-2} mib=8 step_ms=50
keepers=$((nodes / 8)) length=$((6 * drain))
# The agents keep to the store's rate themselves. The page cache would take a whole drain at once, and one that is given up would hold up the next.
export KEDGE_AGENT_DRAIN_RATE=$((nodes * mib * 2 ** 20 / drain))B/s
slow_store 0 "$(python3 -c "print(1.05 * $nodes * $mib * 2**20 / 1e6 / $drain)")"
RACK=1 start_slurm $((nodes + keepers))
for ((i = 0; i < nodes + keepers; i++)); do
  limit=(root tbf rate "$((mib * 8 * 256 / drain))mibit" burst 256k latency 50ms)
  tc qdisc add dev "n$i" "${limit[@]}" && nsenter --target "$(cat "$T/n$i.pid")" --net tc qdisc add dev eth0 "${limit[@]}" || no_setup "no tc"
done
mkdir job; cd job
build marcher.c job/marcher; new_store
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=256MiB KEDGE_RUN_SHRINK=never
[ "${WAY:?}" = store ] || flags="--keeper-job $keepers --keeper-ahead $((drain * 300 / 1024))s"
cat >job.sbatch <<END
#!/bin/bash
#SBATCH --nodes=$nodes --exclusive --ntasks-per-node=1 --time=60 --no-kill --requeue --open-mode=append --output=job.out
export PLACE=\$SLURM_JOB_ID.\${SLURM_RESTART_COUNT:-0}
began=\$EPOCHREALTIME
echo \$began >>starts
kedge run --chain --successors 1 ${flags:-} --deadline ${length}s --agent "--dir $T/local/\$PLACE" -- \
  srun ./marcher 1000000000 $mib $step_ms $((drain * 300000 / 1024 / step_ms)) $((drain * 300000 / 1024)) &
trap : TERM # from the requeue
wait
echo "\$PLACE \$began \$EPOCHREALTIME" >>allocations
wait
END
sbatch job.sbatch >/dev/null || no_setup "sbatch"
all_began() { sleep 2; [ "$(cut -d' ' -f3 steps 2>/dev/null | uniq | wc -l)" -ge "$allocations" ]; }
within $((allocations * 2 * length)) all_began || wrong "$(show_job)"
[ -z "${VERBOSE:-}" ] || show_job
SLURM_TIME_FORMAT=%s squeue -h -t all -n job.sbatch-keepers -O StartTime:20,EndTime:20,State >keepers
python3 - $step_ms $length "$nodes" $keepers <<'END'
import sys, time
step_ms, length, nodes, keepers = map(int, sys.argv[1:])
held = {place: (float(began), float(ended)) for place, began, ended in map(str.split, open("allocations"))}
starts = [float(line.split()[0]) for line in open("starts")]
steps = [(int(step), float(at), place) for step, at, place in map(str.split, open("steps"))]
changes = [(a, b) for a, b in zip(steps, steps[1:]) if a[2] != b[2]]
still = [b[1] - a[1] - (min(s for s in starts if s > held[a[2]][0]) - held[a[2]][1]) - (b[0] - a[0]) * step_ms / 1000 for a, b in changes]
kept = [min(float(end), time.time()) - float(start) for start, end, state in map(str.split, open("keepers")) if state != "PENDING"]
def listed(seconds): return ", ".join(f"{s:.1f}" for s in seconds) or "0"
print(f"last step {listed(held[a[2]][0] + length - a[1] for a, _ in changes)} s before the deadline;",
      f"the large job left {listed(held[a[2]][1] - a[1] for a, _ in changes)} s after it; keepers held for {listed(kept)} s;",
      f"{len(steps) - steps[-1][0]} steps done twice; {(sum(still) * nodes + sum(kept) * keepers) / len(still):.0f} node-seconds a change;",
      f"stood still for {sum(still) / len(still):.1f} s")
END

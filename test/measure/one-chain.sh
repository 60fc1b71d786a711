#!/bin/bash
# One chain for chain.sh. Halyard's allocation is 43,200 s, its drain 1,024 s, its interval 300 s and its model's start-up 60 s.
# All are scaled to allocations of MINUTES. Slurm's and Kedge's own delays do not shrink, and count in full.
# A change costs the time from one allocation's last step to the next one's first, without any time in which the job had no nodes.
# VARIANT is before (--requeue), chain, late (the successor gets no nodes in time) or same-nodes. Only the last keeps the nodes' disks.
# shellcheck disable=SC1091,SC2015,SC2034,SC2164 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" slurm slowfs
minutes=${MINUTES:-4} allocations=${ALLOCATIONS:-5} mib=16 step_ms=50
scaled_ms() { echo $(($1 * minutes * 60000 / 43200)); }
slow_store 0 "$(python3 -c "print(3 * $mib * 2**20 / 1e3 / $(scaled_ms 1024))")"
RACK=1 start_slurm 6
mkdir job; cd job
build marcher.c job/marcher; new_store
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=256MiB
flags=--chain disk=\$PLACE
case ${VARIANT:?} in
  before) flags=--requeue ;;
  same-nodes) flags="--requeue --same-nodes" disk=kept ;;
esac
[ "$VARIANT" = chain ] || sbatch --nodes=3 --exclusive --output=/dev/null --wrap 'sleep infinity' >/dev/null
cat >job.sbatch <<END
#!/bin/bash
#SBATCH --nodes=3 --ntasks-per-node=1 --time=$minutes --no-kill --requeue --open-mode=append --output=job.out
export PLACE=\$SLURM_JOB_ID.\${SLURM_RESTART_COUNT:-0}
began=\$EPOCHREALTIME
kedge run $flags --agent "--dir $T/local/$disk" -- srun ./marcher 1000000000 $mib $step_ms $(($(scaled_ms 300) / step_ms)) $(scaled_ms 60) &
trap : TERM # from the requeue
wait
echo "\$PLACE \$began \$EPOCHREALTIME" >>allocations
wait
END
sbatch job.sbatch >/dev/null || no_setup "sbatch"
all_began() { sleep 2; [ "$(cut -d' ' -f3 steps 2>/dev/null | uniq | wc -l)" -ge "$allocations" ]; }
within $((allocations * (minutes * 60 + 150))) all_began || wrong "$(tail -30 job.out)"
sleep 10; touch finish
all_ended() { [ "$(wc -l <allocations)" -ge "$allocations" ]; }
within 120 all_ended && job_said 'the job finished' || wrong "$(tail -30 job.out)"
[ -z "${VERBOSE:-}" ] || show_job
python3 - $step_ms <<'END'
import sys
held = {place: (float(began), float(ended)) for place, began, ended in map(str.split, open("allocations"))}
steps = [(int(step), float(time), place) for step, time, place in map(str.split, open("steps"))]
changes = [(a, b) for a, b in zip(steps, steps[1:]) if a[2] != b[2]]
queued = [held[b[2]][0] - held[a[2]][1] for a, b in changes]
lost = [b[1] - a[1] - max(0, q) - (b[0] - a[0]) * int(sys.argv[1]) / 1000 for (a, b), q in zip(changes, queued)]
print(f"{sum(lost):.1f} s lost to {len(lost)} changes ({', '.join(f'{s:.1f}' for s in lost)});",
      f"{sum(max(0, -q) for q in queued):.1f} s of overlap; {steps[-1][0]} steps, of which {len(steps) - steps[-1][0]} were done twice")
END

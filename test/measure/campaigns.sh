#!/bin/bash
# Runs several trials of `kedge bench campaign` side by side, and prints a line for each, with its causes in percent of the node-hours.
# Each argument has the words of one trial, as in "kedge+keepers --schedule hard". They need root, and about eight quiet cores each.
# A trial of Kedge gets two more lines, which set `kedge plan`, fed with that trial's rates, and `kedge status` beside the outside clock.
#
#   KEDGE     the kedge that runs the trials, in an installed prefix: the one in PATH
#   DATA      their --data
#   RECORDS   a new directory in which to keep their results and logs
set -eu
export KEDGE=${KEDGE:-kedge}
out=${RECORDS:-$(mktemp -d)}
[[ -n ${RECORDS:-} ]] || trap 'rm -r "$out"' EXIT
mkdir -p "$out"
head -1 /proc/stat >"$out/stat"
count=0
for trial; do
  read -ra words <<<"$trial"
  "${0%/*}/../run/sandbox" "$KEDGE" bench campaign --json --data "${DATA:-}" --records "$out/$count" "${words[@]}" >"$out/$count.json" 2>"$out/$count.log" ||
    { echo "$trial has failed: $(tail -2 "$out/$count.log")" && grep -h '^kedge' "$out/$count"/*/job.log | tail -3; } &
  count=$((count + 1))
done
wait
head -1 /proc/stat >>"$out/stat"
python3 - "$out" "$@" <<'END'
import json, os, statistics, subprocess, sys

causes = {"pauses": "pauses", "work redone": "redone", "resuming: noticing and waiting": "noticing", "resuming: mpirun": "mpirun", "resuming: set-up": "set-up",
          "resuming: restore": "restore", "allocation: last save and drain": "DRAIN", "allocation: agents": "AGENTS", "allocation: set-up": "SET-UP",
          "allocation: restore": "RESTORE", "allocation: small jobs": "KEEPERS", "spares": "spares"}
# The plan's and the status's causes, in this order, as beginnings of the clock's.
groups = [("pauses", "slow"), ("work redone",), ("resuming",), ("allocation",)]


def clock(r, unit):
    return [sum(loss[unit] for cause, loss in r["causes"].items() if cause.startswith(group)) for group in groups]


def pairs(name, theirs, clocks):
    print(f"  {name}/clock", *(f"{a:.2f}/{b:.2f}" for a, b in zip(theirs, clocks)))


def compare(r):
    plan = subprocess.run([os.environ["KEDGE"], *r["plan"].split()[1:], "--json"], capture_output=True, text=True)
    if plan.returncode:
        print("  plan:", plan.stderr.strip())
    else:
        p = json.loads(plan.stdout)["runtime_lost_percent"]
        pairs("plan", [p["total"], p["pauses"] + p["slowdown"], p["work_redone"], p["resuming"], p["allocation_changes"] + p["keepers"]],
              [r["lost"]["node_hours_percent"], *clock(r, "node_hours_percent")])
    status = r["kedge_status"]
    print(f"  status {100 * status['node_hours_lost']:.1f}, node-hours {status['node_hours'] / r['node_hours']:.2f}x; s:",
          *(f"{loss['ms'] / 1000:.1f}" for loss in status["losses"]), "/", *(f"{seconds:.1f}" for seconds in clock(r, "seconds")))


before, after = ([int(ticks) for ticks in line.split()[1:9]] for line in open(f"{sys.argv[1]}/stat"))
spent = [b - a for a, b in zip(before, after)]
print(f"busy cores {os.cpu_count() * (1 - sum(spent[3:5]) / sum(spent)):.1f}, of which stolen {os.cpu_count() * spent[7] / sum(spent):.1f}")
print("lost, without spares, wall; persons, faults, allocations; median and worst recovery;", *causes.values())
for i, trial in enumerate(sys.argv[2:]):
    for r in json.loads(open(f"{sys.argv[1]}/{i}.json").read() or "[]"):
        print(f"{trial}: {r['lost']['node_hours_percent']:.1f} {r['node_hours_percent_without_spares']:.1f} {r['lost']['wall_percent']:.1f};",
              f"{len(r['person_needed'] or [])} {len(r['faults'])} {r['allocations']}; {statistics.median(r['recoveries_s']):.1f} {max(r['recoveries_s']):.1f};",
              *(f"{r['causes'].get(cause, {}).get('node_hours_percent', 0):.1f}" for cause in causes),
              *(f"at {act['at_s']:.0f} s {act['why']}" for act in r["person_needed"] or []))
        if (r.get("kedge_status") or {}).get("node_hours"):
            compare(r)
END

#!/bin/bash
# Runs several trials of `kedge bench campaign` side by side, and prints a line for each, with its causes in percent of the node-hours.
# Each argument has the words of one trial, as in "kedge+keepers --schedule hard". They need root, and about eight quiet cores each.
#
#   KEDGE   the kedge that runs the trials, in an installed prefix: the one in PATH
#   DATA    their --data
set -eu
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
count=0
for trial; do
  read -ra words <<<"$trial"
  "${KEDGE:-kedge}" bench campaign --json --data "${DATA:-}" --records "$out/$count" "${words[@]}" >"$out/$count.json" 2>"$out/$count.log" ||
    { echo "$trial has failed: $(tail -2 "$out/$count.log")" && grep -h '^kedge' "$out/$count"/*/job.log | tail -3; } &
  count=$((count + 1))
done
wait
python3 - "$out" "$@" <<'END'
import json, statistics, sys
causes = {"pauses": "pauses", "work redone": "redone", "resuming: noticing and waiting": "noticing", "resuming: mpirun": "mpirun", "resuming: set-up": "set-up",
          "resuming: restore": "restore", "allocation: last save and drain": "DRAIN", "allocation: agents": "AGENTS", "allocation: set-up": "SET-UP",
          "allocation: restore": "RESTORE", "allocation: small jobs": "KEEPERS", "spares": "spares"}
print("lost, without spares, wall; persons, faults, allocations; median and worst recovery;", *causes.values())
for i, trial in enumerate(sys.argv[2:]):
    for r in json.loads(open(f"{sys.argv[1]}/{i}.json").read() or "[]"):
        print(f"{trial}: {r['lost']['node_hours_percent']:.1f} {r['node_hours_percent_without_spares']:.1f} {r['lost']['wall_percent']:.1f};",
              f"{len(r['person_needed'] or [])} {len(r['faults'])} {r['allocations']}; {statistics.median(r['recoveries_s']):.1f} {max(r['recoveries_s']):.1f};",
              *(f"{r['causes'].get(cause, {}).get('node_hours_percent', 0):.1f}" for cause in causes),
              *(f"at {act['at_s']:.0f} s {act['why']}" for act in r["person_needed"] or []))
END

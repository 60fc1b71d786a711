#!/bin/bash
# Gives Kedge's own share of 60 recoveries among 64 nodes, by an outside clock: from the fault to the restored state, less the launch and the set-up.
# Four drills of `kedge bench campaign` run side by side, which needs root and about 32 quiet cores. Any arguments go to them.
#
#   KEDGE   the kedge that runs the drills, in an installed prefix: the one in PATH
#   SYSTEM  what they try: kedge, or kedge:PREFIX
#   SEEDS   1 2 3 4
set -eu
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
for seed in ${SEEDS:-1 2 3 4}; do
  "${KEDGE:-kedge}" bench campaign "${SYSTEM:-kedge}" --schedule drill --set-up 0s --seeds "$seed" --json "$@" >"$out/$seed.json" 2>"$out/$seed.log" || tail -5 "$out/$seed.log" &
done
wait
python3 - "$out"/*.json <<'END'
import json, statistics, sys
kinds = {}
for path in sys.argv[1:]:
    for recovery in json.load(open(path))[0]["recovery_stages"]:
        fault, causes = recovery["fault"], recovery["causes_s"]
        kind = "mid-save" if "mid-save" in fault else "killed" if "killed" in fault else "silent"
        noticing, restore = causes.get("resuming: noticing and waiting", 0), causes.get("resuming: restore", 0)
        kinds.setdefault(kind, []).append((noticing + restore, noticing, restore, sum(causes.values())))
for kind, all in sorted(kinds.items()):
    figures = (f"{name} {statistics.median(s):.2f}/{max(s):.2f}" for name, s in zip(("own", "noticing", "restore", "whole"), zip(*all)))
    print(f"{kind}, median/worst of {len(all)} in seconds:", ", ".join(figures))
END

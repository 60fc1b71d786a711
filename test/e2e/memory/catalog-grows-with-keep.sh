#!/bin/bash
# A leader of 256 emulated nodes keeps 2 checkpoints, and another keeps 80. The difference is projected to 8,192 nodes with --keep 1000.
# Wrong: the catalog alone would outgrow promise 7's 384 MiB. Right: it would not. With CONTROL=1 it is not projected.
. "$(dirname "$0")/../../lib/lib.sh"
measure() { "$K" bench control --dir "$T" --nodes 256 --keep "$1" --pause 1ms --json >"$1.json"; }
peak() { python3 -c 'import json, sys; print(int(json.load(sys.stdin)["leader_peak_mb"]))' <"$1.json"; }
await measure 2
await measure 80
grown=$(($(peak 80) - $(peak 2)))
control || grown=$((grown * 8192 * 1000 / (256 * 78)))
((grown <= 402)) || wrong "the leader went from $(peak 2) to $(peak 80) MB, which comes to $grown MB"
right "the catalog takes $grown MB"

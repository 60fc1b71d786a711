#!/bin/bash
# A leader of 256 emulated nodes keeps 20 durable checkpoints, and another keeps 140.
# Wrong: it has every record at hand, so its peak grows by about 40 MB. With 8,192 nodes and 1,000 checkpoints, that comes to 10 GB.
# Right (promise 7): the peak is the same, but for its noise. The coordinator's tests measure the heap exactly. With CONTROL=1 both keep 20.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh"
measure() { "$K" bench control --dir "$T" --nodes 256 --keep "$2" --durable --pause 1ms --json >"$1.json"; }
peak() { python3 -c 'import json, sys; print(int(json.load(sys.stdin)["leader_peak_mb"]))' <"$1.json"; }
kept=140; ! control || kept=20
await measure few 20
await measure many $kept
(($(peak many) - $(peak few) < 20)) || wrong "the leader went from $(peak few) to $(peak many) MB"
right "the leader went from $(peak few) to $(peak many) MB"

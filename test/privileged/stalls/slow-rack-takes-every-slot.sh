#!/bin/bash
# 18 nodes in two racks save a pin, and four may use the store at once. Rack 0 has a slow path to the store. Every shard also has a copy in rack 1, whose path is fast.
# Wrong: rack 0's streams soon hold every slot. A hedge gets only a slot that is free, so none starts, and rack 1's own bundles wait too.
#   The drain, which rack 1 could finish in seconds, goes at rack 0's pace.
# Right: the pin is durable within 75 s. That takes a few seconds if fewer nodes are slow than there are slots.
# With CONTROL=1 only three nodes of rack 0 have that slow path.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
. "$HERE/mounts.sh.inc"
view slowfs 0 1.6
slow=9; ! control || slow=3
for i in $(seq "$slow" 17); do agent "n$i" "r$((i / 9))" A --nodes 18 --store-slots 4; done; up $((18 - slow))
for i in $(seq 0 $((slow - 1))); do behind_view "n$i" r0 A --nodes 18 --store-slots 4; done; up 18
KB=24576 play out "$(echo n{0..17})" p10 || no_setup "the save: $(grep -v saved "$T/out" | tail -3)"
began=$SECONDS
op drain --wait --timeout 75s && right "the pin was durable after $((SECONDS - began)) s"
op status
wrong "after 75 s the store has $(ask status "100 * j['drain']['bytes_done'] // j['drain']['bytes']")% of the pin, though healthy nodes hold all of it"

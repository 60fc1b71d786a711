#!/bin/bash
# Takes about 15 s.
# A job's state packs to half, but that of one diskless node hardly at all. So it has no room for a snapshot beside the copy of a slow drain.
# Wrong: the status says nothing, and a restore waits for the drain.
# Right: the status says that calls are skipped during a drain, and a restore takes the room of that copy.
. "$(dirname "$0")/../../lib/lib.sh"
MIB=256
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 b0" --drain-rate 100kB/s
start 0 a0:100 b0:100
must bits 8; must first-bits 56
for step in 1 2; do must call $step; done
within 120 noted "skipped while a drain" && noted "for other nodes" || wrong "the operator is not told: $(op status)"
start 2 a0:100 b0:100
right "it was told, and the restore did not wait"

#!/bin/bash
# Takes about 15 s.
# A diskless node holds more of each checkpoint than the average, and so has no room for a snapshot beside the copy of a slow drain.
# Wrong: the status says nothing, and a restore waits for the drain.
# Right: the status says that calls are skipped during a drain, and a restore takes the room of that copy.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/lumpy.sh.inc"
within 30 noted "skipped while a drain" || wrong "the operator is not told: $(op status)"
start 2 "${layout[@]}"
right "it was told, and the restore did not wait"

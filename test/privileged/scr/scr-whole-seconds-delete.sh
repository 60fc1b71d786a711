#!/bin/bash
# On a file system that keeps whole seconds, two checkpoints of one size go to the same paths within a second, with SCR_CACHE_BYPASS=1.
# SCR_Delete of the first takes the second's files for its own, and deletes the job's only restart files.
# Right: the newest checkpoint stays. CONTROL=1 uses an ordinary file system.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
control || whole_seconds
export SCR_CACHE_BYPASS=1
must restart state checkpoint step1 state tick checkpoint step2 state checkpoint step3 state delete step2
scr restart state
[ "$(got)" = "step3 step3" ] || wrong "the ranks read $(got)"
right "both ranks read the newest checkpoint"

#!/bin/bash
# A program that opens its restart files by itself writes a checkpoint, and then two outputs at the same paths. It dies in the second.
# The paths still count as the first output's, which finished, so the next launch gives one rank each output.
# Right (promise 3): both ranks get the checkpoint. CONTROL=1 leaves the first output out.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
first=(output one state); control && first=()
must checkpoint step3 state "${first[@]}" torn two state
scr open state
[ "$(got)" = "step3 step3" ] || wrong "the ranks read $(got)"
right "both ranks read the checkpoint"

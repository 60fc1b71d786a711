#!/bin/bash
# A program that opens its restart files by itself writes a checkpoint, and then two outputs at the same paths. It dies in the second.
# The paths still count as the first output's, which finished, so the next launch gives one rank each output.
# Right (P3a, D9): both ranks get the checkpoint. CONTROL=1 leaves the first output out.
# shellcheck source=/dev/null
. "$(dirname "$0")/scr-lib.sh"
first=(output one state); control && first=()
must checkpoint step3 state "${first[@]}" torn two state
job open state
[ "$(got)" = "step3 step3" ] || wrong "the ranks read $(got)"
right "both ranks read the checkpoint"

#!/bin/bash
# A program opens its restart files by itself, and rank 1 does so a second after rank 0 has begun the next checkpoint.
# The run is said not to have read the files, and each such launch leaves a pin.
# Right (docs/reference/veloc-scr.md, "Programs that make no restart calls"): no pin. CONTROL=1 lets rank 0 wait for rank 1.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
meet=(); control && meet=(tick)
must checkpoint step1 state
must lag open state "${meet[@]}" checkpoint step2 state
grep -q 'not seen to read' "$T/said" && wrong "step1 was pinned, though both ranks read it"
right "the run was seen to restart"

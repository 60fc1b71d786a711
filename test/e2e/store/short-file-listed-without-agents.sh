#!/bin/bash
# A job has ended. A file of its pin, and one of its last checkpoint, are then cut short, as by a copy that was interrupted.
# Wrong: `kedge list` calls both durable.
# Right (promise 2): both are listed as lost.
# With CONTROL=1 nothing is cut.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
KB=4 run -- ../rank p10 durable 20 durable 30 >first 2>&1 || no_setup "$(cat first)"
cut="10 30"; ! control || cut=
for step in $cut; do truncate -s -100 "$S/checkpoints/$(id_of "$step")"-*/*/*.bundle || no_setup "no file"; done
[[ $(steps lost) = "$cut" && $(steps durable) == *20* ]] || wrong "$(op list)"
right "the list goes by the files' ends"

#!/bin/bash
# Rank 0 writes a header beside its own file, and no file is shared. The program rejects the newest checkpoint once, to go on from the one
# before. It is offered the rejected one again, and restarts from it. With 0.3.0 it went back.
# Right: it restarts from step1. CONTROL=1 leaves the header out.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
export KEDGE_PAST_DURABLE=1
header=(header); control && header=()
must "${header[@]}" restart state checkpoint step1 state checkpoint step2 state
scr reject restart state
[ "$(got)" = "step1 step1" ] || wrong "having rejected step2, the ranks read $(got)"
right "the job went back"

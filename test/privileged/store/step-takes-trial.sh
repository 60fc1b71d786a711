#!/bin/bash
# A trial (tag 1) is abandoned after step 20 with `rollback --pin-newer`, and the job (tag 2) makes its own step 20 durable. A purge takes both
# manifests of that one. The operator runs `kedge rollback --step 20`, and a script reads that step in Python.
# Wrong: both take the abandoned trial, with no word.
# Right (K10, P9): they take the job's own, or fail.
# CONTROL=1 leaves the purge out.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
TAG=1 play first "n0 n1" p10 durable 20 durable && op rollback --step 10 --pin-newer || no_setup "$(cat first)"
TAG=2 play second "n0 n1" p20 durable 30 durable && op clean || no_setup "$(cat second)"
stop n0 n1
own=$(saved_id second 20)
control || rm "$S/checkpoints/$own"-*/manifest-*
agent m0 r0 two --nodes 2; agent m1 r1 two --nodes 2; up 2
op list
got=$(python3 -c "import kedge; print(kedge.open('$S', step=20).id)")
[ "${got:-$own}" = "$own" ] || wrong "the reader gave checkpoint $got for step 20, and not $own"
op rollback --step 20 || { control && no_setup "no rollback"; right "the rollback is refused"; }
play third "m0 m1"
said third "restored step 20 tag 2" || wrong "the job resumed from the trial: $(grep -m1 '^rank 0' third)"
right "the job resumed from its own step 20"

#!/bin/bash
# A job pins steps 3, 6 and 9, and is archived. It is rolled back to step 3, and later reset, and archived after each.
# Wrong: a job on the archive resumes from a step that the original has left.
# Right: it resumes where the original would. A checkpoint that was passed over can still start a branch, by its ID.
. "$(dirname "$0")/../../lib/lib.sh"
build "$HERE/archived.c" model
job() { rm -rf "$T/disk"; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 2 -- ./model "$2" >"$T/log" 2>&1; }
resumes() { job "$1" $(($2 + 1)) && grep -qx "starts at step $2" "$T/log" || wrong "$1 does not resume from step $2: $(cat "$T/log")"; }
new_store
job "$S" 9 && op archive --kept first && op archive --kept second && op archive --kept third || no_setup "$(cat "$T/log")"
last=$(id_of 9)
op rollback --step 3 && op archive --step 3 first || wrong "status $?"
"$K" archive --store first "$last" branch && resumes branch 9
resumes first 3
op reset --yes && job "$S" 2 && op archive second || wrong "status $? after the reset: $(cat "$T/log")"
! "$K" archive --store second --step 6 other 2>/dev/null || wrong "the archive gives a step from before the reset"
resumes second 2
for pin in $("$K" list --store "$S" --json | grep -o '"id": *"\?[0-9]*' | tr -dc '0-9\n'); do op unpin "$pin" >/dev/null 2>&1; done
op archive --kept third 2>"$T/log"; grep -q 'has no pin' "$T/log" || no_setup "a pin is left: $(cat "$T/log")"
! "$K" archive --store third --step 6 other 2>/dev/null || wrong "with no pin to copy, the archive has not learnt of the reset"
op archive --kept none 2>/dev/null; [ ! -e none ] || wrong "an empty archive was made"
right "the archives have followed the job"

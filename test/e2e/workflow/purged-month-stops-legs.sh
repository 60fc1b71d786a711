#!/bin/bash
# A campaign keeps each month by its rule, and archives them. Scratch then purges the files of the oldest, which the archive has whole. The tool runs the next leg.
# Wrong: the leg runs to its end and all that it saved is durable, but it gives 7 for the old month. Leg 3 is refused.
# Right (workflow.md): the leg names that month and finishes, while a run with no --leg still fails for it. With CONTROL=1 nothing is purged.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
op keep 2,10steps:1000 >/dev/null 2>&1 || no_setup "no rule"
leg() { run --ranks 1 --leg "$1" -- ./rank "${@:2}" >log 2>&1; }
leg 1 10 durable 20 durable 30 && op archive --kept ../archive >log 2>&1 || no_setup "$(cat log)"
id=$(id_of 10)
control || find "$S/checkpoints/$id"-* -type f -delete
rm -r "$T/disk"
leg 2 40 || wrong "leg 2 gives $?: $(tail -n 1 log)"
control && right "leg 2 has finished"
grep -q "from before leg 2.*: $id " log || wrong "the month is not named: $(cat log)"
run --ranks 1 -- ./rank 41 >log 2>&1
[ $? = 7 ] || wrong "a plain run does not fail: $(cat log)"
right "leg 2 has finished"

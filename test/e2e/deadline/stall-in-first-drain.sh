#!/bin/bash
# A drain takes 6 s, the rule is 2,20steps:30, and the deadline is 300 s away. The store stands still once, in the job's FIRST drain, for 40 s or until 4 checkpoints are owed.
# Wrong: with only one whole drain, "the shorter of the last two" is the stalled one, and counts for each checkpoint that is owed. The job is stopped with over a third of its time unused.
# Right ("Store down: saves continue"): it goes on. With CONTROL=1 the same stall comes after the first drain.
# Takes about 80 s.
# Writes about 24 GB.
. "$(dirname "$0")/../../lib/lib.sh" pair
build obeys.c obeys
timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 8MB/s --keep-durable 2,20steps:30 >/dev/null || no_setup "no cluster"
SECONDS=0
timeout -k 30 330 "$K" run --dir "$T/k" --ranks 12 --deadline 300s -- "$T/obeys" >log 2>&1 &
has() { [ -n "$(steps "$1")" ]; }
owed() { grep -q stopping log || [ "$(steps saved | wc -w)" -ge 6 ]; }
within 120 has saved || no_setup "nothing was saved"
[ -z "$CONTROL" ] || { within 120 has durable && sleep 6; } || no_setup "nothing drained"
"$K" local freeze --dir "$T/k" store || no_setup "no stall"
[ -n "$CONTROL" ] || ! has durable || no_setup "the first drain had ended"
sleep 40; within 120 owed || no_setup "too few are owed"
"$K" local thaw --dir "$T/k" store || no_setup "no thaw"
[ $SECONDS -lt 100 ] || no_setup "the stall ended too near the deadline"
until grep -q stopping log || [ -z "$(jobs -pr)" ] || [ $SECONDS -ge 120 ]; do sleep 0.2; done
grep -q stopping log || [ -z "$(jobs -pr)" ] || right "the job still runs after $SECONDS s"
at=$SECONDS; wait; cat log
grep -q 'stopping: the deadline' log || no_setup "the job ended for another reason"
[ $SECONDS -lt 200 ] || no_setup "the drains really were slow"
wrong "the job was stopped within $at s of 300, and had drained everything after $SECONDS s"

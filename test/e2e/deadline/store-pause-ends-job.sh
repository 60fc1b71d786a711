#!/bin/bash
# A drain takes 0.1 s, and the rule is 2,3steps:30. The store stands still for 8 s early in a job with a deadline of 100 s, and then works as before.
# Wrong: the stalled drain's time is taken for that of every checkpoint that the stall has left owed (stopper.drainLead, since 429945b2), so
# the job is stopped with most of its time unused, though all that is owed then drains in a second.
# Right (S7 "Store down: saves continue"; the fix's own "a store that is down ... must not end the job"): it runs past half its time. CONTROL=1 has no stall.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
build obeys.c obeys
timeout 60 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 40MB/s --keep-durable 2,3steps:30 >/dev/null || no_setup "no cluster"
SECONDS=0
timeout -k 5 120 "$K" run --dir "$T/k" --ranks 1 --deadline 100s -- "$T/obeys" >log 2>&1 &
drained() { [ -n "$(steps durable)" ]; }
within 60 drained || no_setup "nothing drained"
[ -n "$CONTROL" ] || { "$K" local freeze --dir "$T/k" store && sleep 8 && "$K" local thaw --dir "$T/k" store; } || no_setup "no stall"
until grep -q stopping log || [ $SECONDS -ge 45 ]; do sleep 0.2; done
at=$SECONDS
grep -q stopping log || right "the job still runs after $at s"
wait; cat log
wrong "the job was stopped within $at s of 100, and had drained everything after $SECONDS s"

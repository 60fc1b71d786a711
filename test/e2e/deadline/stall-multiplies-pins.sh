#!/bin/bash
# A drain takes 6 s, the job pins every 10 s or more, and the deadline is 300 s away. The store stands still once, for 40 s or until 4 pins wait, and then works as before.
# Wrong: the stalled drain's time is counted again for each pin that the stall has left waiting. The job is stopped, and has drained everything, with over a third of its time unused.
# Right (S7 "Store down: saves continue"): it still runs when those pins have drained. CONTROL=1 has no stall.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
sed 's/kedge_checkpoint(k, ++from.step, KEDGE_REQUIRED)/({ ++from.step; int rc = kedge_checkpoint(k, from.step, KEDGE_REQUIRED | (from.step % 20 ? 0 : KEDGE_PIN)); rc \&\& rc != KEDGE_UNRECORDED; })/' "$HERE/obeys.c" >pins.c
build "$T/pins.c" pins
timeout 60 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 8MB/s --keep-durable 2 >/dev/null || no_setup "no cluster"
SECONDS=0
timeout -k 30 330 "$K" run --dir "$T/k" --ranks 12 --deadline 300s -- "$T/pins" >log 2>&1 &
drained() { [ "$(steps durable)" != "$before" ]; }
pins_wait() { grep -q stopping log || [ "$(steps saved | tr ' ' '\n' | grep -cE '[02468]0$')" -ge 4 ]; }
before=; within 60 drained || no_setup "nothing drained"
if [ -z "$CONTROL" ]; then
  "$K" local freeze --dir "$T/k" store || no_setup "no stall"
  sleep 40; within 60 pins_wait || no_setup "too few pins wait"
  "$K" local thaw --dir "$T/k" store || no_setup "no thaw"
  [ $SECONDS -lt 100 ] || no_setup "the stall ended too near the deadline"
fi
until grep -q stopping log || [ -z "$(jobs -pr)" ] || [ $SECONDS -ge 120 ]; do sleep 0.2; done
grep -q stopping log || [ -z "$(jobs -pr)" ] || right "the job still runs after $SECONDS s"
at=$SECONDS; wait; cat log
grep -q 'stopping: the deadline' log || no_setup "the job ended for another reason"
[ $SECONDS -lt 200 ] || no_setup "the drains really were slow"
wrong "the job was stopped within $at s of 300, and had drained everything after $SECONDS s"

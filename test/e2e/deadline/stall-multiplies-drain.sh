#!/bin/bash
# A drain takes 6 s, and the deadline is 200 s away. The store stands still for 30 s when a drain is 10 to 30% done, and then works as before.
# Wrong: the whole drain is projected from its rate so far, which counts the stall three to ten times. The job is stopped with most of its time unused.
# Right ("Store down: saves continue"): the job is still running when that drain has ended. CONTROL=1 has no stall.
# Takes about 60 s.
# Writes about 9 GB.
. "$(dirname "$0")/../../lib/lib.sh" pair
build obeys.c obeys
timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 8MB/s --keep-durable 2 >/dev/null || no_setup "no cluster"
SECONDS=0
timeout -k 30 250 "$K" run --dir "$T/k" --ranks 12 --deadline 200s -- "$T/obeys" >log 2>&1 &
drained() { [ "$(steps durable)" != "$before" ]; }
# done_within LOW HIGH succeeds if the drain in hand has done between those percentages.
done_within() { op status --json | python3 -c "import json,sys; d=json.load(sys.stdin)['drain']; sys.exit(not $1 <= 100*d.get('bytes_done',0)//max(1,d.get('bytes',0)) <= $2)"; }
# stall_early freezes the store, and thaws it again if the drain got too far meanwhile.
stall_early() {
  done_within 5 18 && "$K" local freeze --dir "$T/k" store || return 1
  sleep 1; done_within 10 30 || { "$K" local thaw --dir "$T/k" store; false; }
}
before=; within 60 drained || no_setup "nothing drained"
if [ -z "$CONTROL" ]; then
  within 120 stall_early || no_setup "no stall came early in a drain"
  [ $SECONDS -lt 50 ] || no_setup "the stall came too near the deadline"
  sleep 30
  before=$(steps durable)
  "$K" local thaw --dir "$T/k" store || no_setup "no thaw"
  within 60 drained || no_setup "nothing drained after the stall"
fi
grep -q stopping log || [ -z "$(jobs -pr)" ] || right "the job still runs"
cat log
wrong "the job was stopped for a stall of 30 s, with a deadline of 200 s"

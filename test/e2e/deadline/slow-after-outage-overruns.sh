#!/bin/bash
# The deadline is 215 s away. When a drain is over 60% done, the store's server dies. It is back at once, but so slow that a drain takes 168 s. The bundles begin again.
# Wrong: the projection keeps the rate from before until the drain passes its old mark, so the stop comes too late for the last drain to end by the deadline.
# Right (run.md, "Stopping"): the last checkpoint is durable by the deadline. With CONTROL=1 the same happens when the drain has just begun.
# Takes about 200 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
build obeys.c obeys
timeout 60 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 3MB/s --keep-durable 2 >/dev/null || no_setup "no cluster"
address=$(ps axww -o args | sed -n "s|.* store serve --dir $S --listen \([^ ]*\) .*|\1|p" | grep '^[0-9]')
SECONDS=0
timeout -k 5 240 "$K" run --dir "$T/k" --ranks 12 --deadline 215s -- "$T/obeys" >log 2>&1 &
run=$!
done_within() { op status --json | python3 -c "import json,sys; d=json.load(sys.stdin)['drain']; sys.exit(not (d.get('id') and $1 <= 100*d.get('bytes_done',0)//max(1,d.get('bytes',0)) <= $2))"; }
if [ -z "$CONTROL" ]; then within 60 done_within 70 85; else within 60 done_within 0 15; fi || no_setup "no drain got there"
"$K" local kill --dir "$T/k" store >/dev/null || no_setup "no outage"
"$K" store serve --dir "$S" --listen "$address" --secret-file "$T/k/run/secret" --rate 300KB/s >store.log 2>&1 &
[ $SECONDS -lt 20 ] && [ -z "$(steps durable)" ] || no_setup "the outage came too late"
until grep -q stopping log || [ $SECONDS -ge 215 ]; do sleep 0.2; done
at=$SECONDS
wait $run
cat log store.log
grep -q 'stopping: the deadline' log || no_setup "the job ended for another reason"
[ $SECONDS -le 215 ] && grep -q 'stopped, to be resumed.* is durable' log && right "stopped after $at s, and durable after $SECONDS s of 215"
[ $at -gt 47 ] || no_setup "the stop left 168 s, but this machine took longer"
wrong "stopped only after $at s, so the last checkpoint was not durable at the deadline of 215 s; kedge run ended after $SECONDS s"

#!/bin/bash
# The deadline is 215 s away. When a drain is over 75% done, the store's server dies. It is back at once, but so slow that a drain takes 168 s. The bundles begin again.
# Wrong: the projection keeps the rate from before until the drain passes its old mark, so the stop comes too late for the last drain to end by the deadline.
#   Or the last drain is hedged, and writes its bundles twice.
# Right (run.md, "Stopping"): the stop comes before the slow store has taken a fifth of a drain, which is the time to spare. The last drain ends on that store, and sends it
# at most a tenth more than the checkpoint. The script counts bytes, so that the machine's speed does not matter. With CONTROL=1 the outage comes when the drain has just begun.
# Takes about 200 s.
. "$(dirname "$0")/../../lib/lib.sh" local
build obeys.c obeys
cluster up --nodes 2 --racks 2 --store-rate 3MB/s --keep-durable 2
address=$(ps axww -o args | sed -n "s|.* store serve --dir $S --listen \([^ ]*\) .*|\1|p" | grep -m1 '^[0-9]')
timeout -k 5 400 "$K" run --dir "$T/k" --ranks 12 --deadline 215s -- "$T/obeys" >log 2>&1 & run=$!
percent() { ask status "100 * j['drain'].get('bytes_done', 0) // j['drain']['bytes']"; }
done_within() { now=$(percent) && ((now >= $1 && now <= $2)); }
if control; then await done_within 0 15; else await done_within 75 90; fi
cluster kill store
"$K" store serve --dir "$S" --listen "$address" --secret-file "$T/k/run/secret" --rate 300KB/s >store.log 2>&1 &
! grep -q stopping log || no_setup "the job stopped before the outage"
lowest=100
until now=$(percent); grep -q stopping log; do
  kill -0 $run || no_setup "$(cat log)"
  [ -z "$now" ] || ((lowest = now < lowest ? now : lowest, now - lowest < 20)) || wrong "the slow drain went from $lowest% to $now%, and the job still runs"
  sleep 0.5
done
written() { KEDGE_STORE_SECRET_FILE=$T/k/run/secret "$K" store counters "kedge://$address" | python3 -S -c "import json,sys; print(json.load(sys.stdin)['bytes_written'])"; }
await grep -q 'draining checkpoint' log
before=$(written) || no_setup "no counters"
wait $run; cat log
grep -q 'stopping: the deadline' log || no_setup "the job ended for another reason"
grep -q 'stopped, to be resumed.* is durable' log || wrong "the last checkpoint is not durable"
after=$(written) || no_setup "no counters"
taken=$((after - before)) drain=$((12 * 4 << 20))
((10 * taken <= 11 * drain)) || wrong "the slow store had to take $taken bytes for a last drain of $drain"
right "it stopped when the slow drain had gone from $lowest% to $now%, and the store took $taken bytes for a last drain of $drain"

#!/bin/bash
# The server carries out every write, and the first answer to each is lost: log entries, parts, and the start and end of uploads.
# Right: the store is made, one epoch drains every checkpoint, and new nodes restore the last. No upload outlasts its checkpoint.
# CONTROL=1: no answer is lost.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; gateway g; AWS_ENDPOINT_URL=$(cat g.url)
control || touch g.loses
"$K" init "$S" || wrong "init took its own write for another's"
store_made=1; export KB=13000 WAIT=120
agent n0 a one; agent n1 b one; up 2
play first "n0 n1" 1 durable 2 durable || wrong "$(cat first)"
control || { grep -q '^lost PUT .*/log/0' g.log && grep -q '^lost POST .*uploadId' g.log; } || no_setup "no answers were lost"
[ "$(grep -ho 'joining epoch.*"epoch":[0-9]*' n0.log n1.log | sort -u | wc -l)" = 1 ] && [ "$(objects | grep -c 'lease/[0-9]')" = 1 ] ||
  wrong "the leader was fenced by its own write"
stop n0 n1
agent n2 a two; agent n3 b two; up 2
play second "n2 n3" && [ "$(restored second)" = 2 ] || wrong "$(cat second)"
op reset --yes || wrong "reset fails"
is_clear() { [ "$(uploads)" = 0 ] && ! objects | grep -q checkpoints/; }
within 120 is_clear || wrong "$(uploads) uploads are left, and $(objects)"
right "each write was settled"

#!/bin/bash
# A store is backed up at step 10. Nodes a0 and a1 save steps 20 and 21, and the backup is put back. Nodes b0 and b1 save step 30
# and pin step 31, under the same IDs. The next allocation has all four nodes, and a0 and a1 join first.
# Wrong: their records take the IDs. Steps 30 and 31 are deleted, step 21 is drained in the pin's place, `kedge drain --wait` succeeds,
#   and the job resumes from step 10.
# Right (promises 1, 8 and 13): step 31 is pinned, durable and restored.
# With CONTROL=1 the nodes b0 and b1 join first.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r${n:1}" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a0 a1" --nodes 2; up 2
play first "a0 a1" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0 a1
clock_was_fast # so that IDs can come again
cp -a "$S" "$T/backup"
start B "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
play lost "a0 a1" 20 21 || no_setup "the second run: $(cat "$T/lost")"
stop a0 a1; rm -rf "$S"; mv "$T/backup" "$S"
start C "b0 b1" --nodes 2 --drain-rate 1KB/s; up 2
play own "b0 b1" 30 p31 || no_setup "the third run: $(cat "$T/own")"
stop b0 b1
[ "$(saved_id lost 21)" = "$(saved_id own 31)" ] || no_setup "the IDs differ"
early="a0 a1" late="b0 b1"; [ -z "$CONTROL" ] || early="b0 b1" late="a0 a1"
start D "$early" --nodes 4; up 2; start D "$late" --nodes 4; up 4
op drain --wait; op list
play last "a0 a1"; cat "$T/last"
[ "$(restored last)" = 31 ] && holds list "[c for c in j if c['step'] == 31 and c['pinned'] and c['state'] == 'durable']" || exit 1

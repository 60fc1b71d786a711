#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A store is backed up at step 10. Nodes a0 and a1 save steps 20 and 21, and the backup is put back. Nodes b0 and b1 save step 30
# and pin step 31, under the same IDs. The next allocation has all four nodes, and a0 and a1 join first.
# Wrong: their records take the IDs. Steps 30 and 31 are deleted, step 21 is drained in the pin's place, `kedge drain --wait` succeeds,
#   and the job resumes from step 10.
# Right (promises 1, 8 and 13): step 31 is pinned, durable and restored.
# With CONTROL=1 the nodes b0 and b1 join first.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
start() { local n; for n in $2; do agent "$n" "r${n:1}" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a0 a1" --nodes 2; up 2
run first "a0 a1" 10 durable || nope "the first run: $(cat "$d/first")"
stop a0 a1; cp -a "$store" "$d/backup"
start B "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
run lost "a0 a1" 20 21 || nope "the second run: $(cat "$d/lost")"
stop a0 a1; rm -rf "$store"; mv "$d/backup" "$store"
start C "b0 b1" --nodes 2 --drain-rate 1KB/s; up 2
run own "b0 b1" 30 p31 || nope "the third run: $(cat "$d/own")"
stop b0 b1
[ "$(id_of lost 21)" = "$(id_of own 31)" ] || nope "the IDs differ"
early="a0 a1" late="b0 b1"; [ -z "$CONTROL" ] || early="b0 b1" late="a0 a1"
start D "$early" --nodes 4; up 2; start D "$late" --nodes 4; up 4
op drain --wait; op list
run last "a0 a1"; cat "$d/last"
[ "$(restored last)" = 31 ] && holds list "[c for c in j if c['step'] == 31 and c['pinned'] and c['state'] == 'durable']" || exit 1

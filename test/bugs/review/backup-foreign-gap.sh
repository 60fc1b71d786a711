#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A store is backed up at step 10. Nodes a0 and a1 save step 20, and in their next allocation the store dies and they save step 21.
# The backup is put back. Nodes b0 and b1 make steps 30, 31 and 32 durable. The next allocation has all four nodes, and b0 and b1 join first.
# Wrong: the old nodes' notice that nothing came between steps 20 and 21 is believed, so the job's own steps 31 and 32 are passed over,
#   and no run can restore.
# Right (promises 4 and 9; operate.md, "After a backup is put back"): step 32 is restored.
# With CONTROL=1 the store lives until step 21 is saved.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
start() { local n; for n in $2; do agent "$n" "r${n:1}" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a0 a1" --nodes 2; up 2
run first "a0 a1" 10 durable || nope "the first run: $(cat "$d/first")"
stop a0 a1; cp -a "$store" "$d/backup"
start B "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
run lost "a0 a1" 20 || nope "the second run: $(cat "$d/lost")"
stop a0 a1; start B2 "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
launch lost2 "a0 a1" "await$d/go" 21
within 60 said lost2 "restored step 20" || nope "the third run: $(cat "$d/lost2")"
[ -n "$CONTROL" ] || mv "$store" "$d/dead"
touch "$d/go"; ended || nope "the third run: $(cat "$d/lost2")"
stop a0 a1; rm -rf "$store"; mv "$d/backup" "$store"
start C "b0 b1" --nodes 2; up 2
run own "b0 b1" 30 31 32 durable || nope "the fourth run: $(cat "$d/own")"
stop b0 b1
start D "b0 b1" --nodes 4 --drain-rate 1KB/s; up 2; start D "a0 a1" --nodes 4 --drain-rate 1KB/s; up 4
op list; run last "b0 b1"; cat "$d/last"; op list
[ "$(restored last)" = 32 ] || exit 1

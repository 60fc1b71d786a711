#!/bin/bash
# A store is backed up at step 10. Nodes a0 and a1 save step 20, and in their next allocation the store dies and they save step 21.
# The backup is put back. Nodes b0 and b1 make steps 30, 31 and 32 durable. The next allocation has all four nodes, and b0 and b1 join first.
# Wrong: the old nodes' notice that nothing came between steps 20 and 21 is believed, so the job's own steps 31 and 32 are passed over,
#   and no run can restore.
# Right (promises 4 and 9; operate.md, "After a backup is put back"): step 32 is restored.
# With CONTROL=1 the store lives until step 21 is saved.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r${n:1}" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a0 a1" --nodes 2; up 2
play first "a0 a1" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0 a1
clock_was_fast # so that IDs can come again
cp -a "$S" "$T/backup"
start B "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
play lost "a0 a1" 20 || no_setup "the second run: $(cat "$T/lost")"
stop a0 a1; start B2 "a0 a1" --nodes 2 --drain-rate 1KB/s; up 2
launch lost2 "a0 a1" "await$T/go" 21
within 120 said lost2 "restored step 20" || no_setup "the third run: $(cat "$T/lost2")"
[ -n "$CONTROL" ] || mv "$S" "$T/dead"
touch "$T/go"; ended || no_setup "the third run: $(cat "$T/lost2")"
stop a0 a1; rm -rf "$S"; mv "$T/backup" "$S"
start C "b0 b1" --nodes 2; up 2
play own "b0 b1" 30 31 32 durable || no_setup "the fourth run: $(cat "$T/own")"
stop b0 b1
[ "$(saved_id lost 20)" -lt "$(saved_id own 31)" ] && [ "$(saved_id own 32)" -lt "$(saved_id lost2 21)" ] ||
  no_setup "the IDs of steps 31 and 32 are not between those of steps 20 and 21"
start D "b0 b1" --nodes 4 --drain-rate 1KB/s; up 2; start D "a0 a1" --nodes 4 --drain-rate 1KB/s; up 4
op list; play last "b0 b1"; cat "$T/last"; op list
[ "$(restored last)" = 32 ] || exit 1

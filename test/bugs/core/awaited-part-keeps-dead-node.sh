#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Step 50 is only on four nodes when their allocation ends, and `kedge rollback --pin-newer` goes back to step 10. The next allocation has one of those
# nodes, with a part of step 50. Another of its nodes dies for good, and the job saves on for many times --restore-wait. Then the agents are restarted.
# Wrong: the part of step 50 waits for its other nodes without end, and meanwhile no absent node leaves the roster. So the restore waits for the dead one.
# Right: the dead node is forgotten after twice --restore-wait, and the restore does not wait for it.
# With CONTROL=1 the rollback has no --pin-newer.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 4 "${@:3}"; done; }
start Z "a b c e"; up 4
run first "a b c e" 10 durable || nope "the first run: $(cat "$d/first")"
stop a b c e; start A "a b c e" --drain-rate 10KB/s; up 4
run second "a b c e" 40 50 || nope "the second run: $(cat "$d/second")"
stop a b c e
flag=(--pin-newer); [ -z "$CONTROL" ] || flag=()
op rollback --step 10 "${flag[@]}" || nope "rollback"
start B "a f g h" --restore-wait 2s; up 4
run third "a f g h" 15 16 durable 17 durable || nope "the third run: $(cat "$d/third")"
stop h
run fourth "a f g g" 18 19 durable 20 durable || nope "the fourth run: $(cat "$d/fourth")"
sleep 12; op list
stop a f g; start B "a f g" --restore-wait 100s; up 3
launch fifth "a f g g"
within 15 said fifth restored || { echo "the restore waits for a node that died long before the last saves"; exit 1; }

#!/bin/bash
# Step 50 is only on four nodes when their allocation ends, and `kedge rollback --pin-newer` goes back to step 10. The next allocation has one of those
# nodes, with a part of step 50. Another of its nodes dies for good, and the job saves on for many times --restore-wait. Then the agents are restarted.
# Wrong: the part of step 50 waits for its other nodes without end, and meanwhile no absent node leaves the roster. So the restore waits for the dead one.
# Right: the dead node is forgotten after twice --restore-wait, and the restore does not wait for it.
# With CONTROL=1 the rollback has no --pin-newer.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 4 "${@:3}"; done; }
start Z "a b c e"; up 4
play first "a b c e" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a b c e; start A "a b c e" --drain-rate 10KB/s; up 4
play second "a b c e" 40 50 || no_setup "the second run: $(cat "$T/second")"
stop a b c e
flag=(--pin-newer); [ -z "$CONTROL" ] || flag=()
op rollback --step 10 "${flag[@]}" || no_setup "rollback"
start B "a f g h" --restore-wait 2s; up 4
play third "a f g h" 15 16 durable 17 durable || no_setup "the third run: $(cat "$T/third")"
stop h
play fourth "a f g g" 18 19 durable 20 durable || no_setup "the fourth run: $(cat "$T/fourth")"
sleep 12; op list
stop a f g; start B "a f g" --restore-wait 10m; up 3
launch fifth "a f g g"
within 90 said fifth restored || wrong "the restore waits for a node that died long before the last saves"

#!/bin/bash
# All five of --nodes start. Two go down and leave the roster, and one of them comes back. The job saves, and the agents are restarted. The store is always well.
# Wrong: that join marks the roster as short, so the restore waits for the node that died long before.
# Right: a roster that was once full causes no wait. With CONTROL=1 only one node goes down.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $1; do agent "$n" "r$n" A --nodes 5 --restore-wait "$2"; done; }
start "a b c" 2s; up 3; start "e f" 2s; up 5
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop f; [ -n "$CONTROL" ] || stop e
play second "a b" 20 durable 30 durable || no_setup "the second run: $(cat "$T/second")"
sleep 12
[ -n "$CONTROL" ] || start e 2s; up 4
play third "a b" 40 durable 50 durable || no_setup "the third run: $(cat "$T/third")"
stop a b c e; start "a b c e" 10m; up 4
launch fourth "a b"
within 90 said fourth restored || wrong "the restore waits for a node that died long before the last saves"

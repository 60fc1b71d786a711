#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# All five of --nodes start. Two go down and leave the roster, and one of them comes back. The job saves, and the agents are restarted. The store is always well.
# Wrong: that join marks the roster as short, so the restore waits for the node that died long before.
# Right: a roster that was once full causes no wait. With CONTROL=1 only one node goes down.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in $1; do agent "$n" "r$n" A --nodes 5 --restore-wait "$2"; done; }
start "a b c" 2s; up 3; start "e f" 2s; up 5
run first "a b" 10 durable || nope "the first run: $(cat "$d/first")"
stop f; [ -n "$CONTROL" ] || stop e
run second "a b" 20 durable 30 durable || nope "the second run: $(cat "$d/second")"
sleep 12
[ -n "$CONTROL" ] || start e 2s; up 4
run third "a b" 40 durable 50 durable || nope "the third run: $(cat "$d/third")"
stop a b c e; start "a b c e" 100s; up 4
launch fourth "a b"
within 15 said fourth restored || { echo "the restore waits for a node that died long before the last saves"; exit 1; }

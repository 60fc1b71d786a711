#!/bin/bash
# Racks of three nodes and one. The lone node answers the leader, but its port for copies is cut off. The store is healthy and fast. The job makes 11 calls.
# Wrong: a call waits half of the deadline before it turns to the store, and the deadline is three times what the last saves took, that wait included.
#   So the wait grows by half with every second save, without bound, and so does the work at risk.
# Right (journal/bugs/cut-off-rack-stops-saving.md: "each save takes half of the deadline and a drain"): the last saves take about as long as the first.
# CONTROL=1 stops the lone node instead, so that the saves go through the store too.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
export KB=64 GOMAXPROCS=2
for n in a b c; do agent $n big A --nodes 4 --attempt-deadline 2s; done
agent z small A --nodes 4 --attempt-deadline 2s; up 4
play first "a b" 100 durable || no_setup "the first run: $(cat "$T/first")"
port=$(ask status "[n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['name'] == 'z'][0]")
if [ -n "$CONTROL" ]; then stop z; up 3
else nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport $port drop" || no_setup nft; fi
# shellcheck disable=SC2046
play second "a b" $(seq -f t%g 101 111)
op events | python3 -c '
import json, sys
took = [e["took_ms"] for e in map(json.loads, sys.stdin) if e["kind"] == "saved" and e["step"] > 100]
print("the saves took, in ms:", took)
sys.exit(len(took) < 6 or min(took[-2:]) > max(4000, 3 * max(took[:2])))'

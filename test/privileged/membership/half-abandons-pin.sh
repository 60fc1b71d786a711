#!/bin/bash
# Takes about 30 s.
# Two nodes have a pin that a slow store is taking in. The one that does not lead is cut off from the other, and restarts with an empty disk.
# Both reach the store. The job is launched on the empty node.
# Wrong: the leader has no run, so it gives the store up. The pin's only copy is then beyond the cut, and never reaches the store.
# Right (promise 13): the pin becomes durable. With CONTROL=1 the node keeps its disk.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
new_store; store_made=1
node() { as=(setpriv --regid "700${1#n}" --clear-groups); agent "$1" "r$1" A --nodes 2 --drain-rate 400KB/s --restore-wait 5s; as=(); }
node n0; node n1
up 2
KB=4096 launch first "n0 n1" p2
await said first "saved step 2"
other=$(ask status "*[n['hello']['name'] for n in j['nodes'] if n['hello']['name'] != j['leader']]")
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }; add chain inet t in { type filter hook input priority 0; }
     add rule inet t out meta skgid 7000 ct mark set ct mark or 1
     add rule inet t out meta skgid 7001 ct mark set ct mark or 2
     add rule inet t in ct mark 3 drop" || no_setup nft
stop "$other"
control || rm -r "${T:?}/$other"
node "$other"
up 1
KB=4096 launch second "$other $other" 3
within 90 eval '[ "$(steps durable | cut -d" " -f1)" = 2 ]' && right "the pin is durable"
op list; cat "$T/second"
wrong "the pin was saved and its holder was draining it, but it is not durable"

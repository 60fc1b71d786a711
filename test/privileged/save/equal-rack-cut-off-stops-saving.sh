#!/bin/bash
# Two racks of two nodes, with a rank on each node. Rack b answers the leader, but its ports for copies are cut off. The store is healthy.
# Wrong: just half of the bundles lack a second domain, which is not "most", so every call is skipped at its deadline for as long as that lasts.
#   The skip says to check or replace the nodes of the healthy rack, and no spare could reach rack b either.
# Right (journal/bugs/cut-off-rack-stops-saving.md, and promise 1): the job goes on saving through the store, as it does if both racks are cut off.
# CONTROL=1 cuts off the ports of both racks.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
for n in a0 a1 b0 b1; do agent $n "${n:0:1}" A --nodes 4 --attempt-deadline 4s; done; up 4
play first "a0 a1 b0 b1" 100 durable || no_setup "the first run: $(cat "$T/first")"
leader=$(ask status "j['leader']")
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['domain'] == 'b' or '$CONTROL')")
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport { $ports } drop" || no_setup nft
# The store stands in once each node of rack a has been blamed three times. A skip does not blame a node that has just tried another partner.
launch second "a0 a1 b0 b1" $(seq -f t%g 101 110) "touch$T/over"
settled() { said second "saved step" || [ -e "$T/over" ]; }
within 120 settled; crash; grep '^rank 0' "$T/second"
said second "saved step" || wrong "nothing was saved"
blamed() { grep -c "^rank 0 missed.* waited for.*$1" "$T/second"; }
most=3; [[ $leader != a* && -z $CONTROL ]] || holds status "j['leader'] == '$leader'" || most=4 # a sick leader yields, and its heir may come too late for the open call
(($(blamed a0) <= most || $(blamed a1) <= most)) || wrong "calls were still skipped after each node had been blamed three times"

#!/bin/bash
# Racks of three nodes and one. The lone node answers the leader, but its port for copies is cut off. The store is healthy.
# Wrong: every call is skipped at its deadline for as long as that lasts, and the healthy nodes get the blame.
# Right (promise 1: with no other domain to be had, "a checkpoint is saved once it is durable"): the job goes on saving.
# CONTROL=1 cuts nothing off.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
for n in a b c; do agent $n big A --nodes 4 --attempt-deadline 6s; done
agent z small A --nodes 4 --attempt-deadline 6s; up 4
play first "a b" 100 durable || no_setup "the first run: $(cat "$T/first")"
port=$(ask status "[n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['name'] == 'z'][0]")
[ -n "$CONTROL" ] || nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport $port drop" || no_setup nft
play second "a b" t101 t102 t103; cat "$T/second"
step=$(sed -n 's/^rank 0 saved step \([0-9]*\).*/\1/p' "$T/second" | tail -n 1)
[ -n "$step" ] || wrong "nothing was saved"
[ -n "$CONTROL" ] || holds list "any(c['step'] == $step and c['state'] == 'durable' for c in j)" || { op list; wrong "step $step is in one domain only"; }

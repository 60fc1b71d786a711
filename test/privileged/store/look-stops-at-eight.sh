#!/bin/bash
# A job of nine nodes has a durable pin of step 10, which the nodes still hold. Between two allocations a backup is copied over the store, and the copy
# ends in the middle of the pin's last file. The same nodes start, and the operator runs `kedge recover` and `kedge drain --wait` before giving them up.
# Wrong: the leader's look reads the ends of only the first eight files. Both commands call the pin durable, and nobody mends it while that is possible.
# Right (promises 2 and 13): once `drain --wait` has given 0, no file of the pin is cut short.
# With CONTROL=1 the copy ends in the eighth file.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64 GOMAXPROCS=2
nodes=$(echo n{0..8})
start() { for i in {0..8}; do agent n$i r$((i % 3)) "$1" --nodes 9; done; up 9; }
start one
play first "$nodes" p10 durable && op drain --wait || no_setup "$(cat first)"
stop $nodes
position=08; control && position=07
truncate -s 30000 "$S"/checkpoints/*/$position/*.bundle
start two
op recover; op drain --wait || right "drain --wait fails"
stop $nodes
op verify --store-only && right "the pin is whole in the store"
wrong "recover and drain --wait called the pin durable, with half of one file in the store"

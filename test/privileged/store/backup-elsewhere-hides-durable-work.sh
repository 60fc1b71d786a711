#!/bin/bash
# A store is backed up at step 10. A later allocation saves a pin of step 20, and step 30, and both become durable. The store's file system is then lost.
# The operator puts the backup on another file system, runs `kedge recover`, and starts the job on the same nodes, which still have both checkpoints.
# Wrong: the agents overlook their later work, since the lost store once had it. The job resumes from step 10, and its status is OK.
# Right (operate.md): "If the nodes have later work than the store knows of, restores fail". Or the agents refuse, as for a store that has moved.
# With CONTROL=1 the backup is put at the old path.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2; done; }
start first; up 2
play first "n0 n1" 10 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup
start second; up 2
play second "n0 n1" p20 30 durable && op drain --wait || no_setup "$(cat second)"
all_noted() { local f name; for f in n?/*/bundles/*.bundle; do name=${f##*/}; grep -q "${name%%-*}" "${f%/bundles/*}"/durable || return; done; }
await all_noted
stop n0 n1

rm -r "$S"
control || S=$T/elsewhere
cp -a backup "$S"
op recover || no_setup "recover fails"
start third
has_refused() { [ -z "$(jobs -rp)" ]; }
has_settled() { has_refused || op_limit=3 are_up 2; }
await has_settled
! has_refused || right "the agents refuse: $(tail -n 1 n0.log)"
play third "n0 n1"
op status
[ "$(restored third)" != 10 ] || wrong "both nodes have the pin of step 20, and step 30, but the job resumed from step 10 with no word"
right "$(head -n 1 third)"

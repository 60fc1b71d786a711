#!/bin/bash
# A job saves step 10 on two nodes, and step 9000 on two others. A purge empties the store, and the operator runs `kedge recover --from` on one
# of the later nodes. The scheduler then gives the job the earlier ones, which still have their copies.
# Wrong: the job resumes from step 10 without a word, and its next saves have step 9000 deleted.
# Right (promise 4): the restore fails, and names that checkpoint. On its own nodes the job resumes from there, and the store gets it again.
# CONTROL=1 leaves the earlier nodes' second turn out.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A "a b"; play first "a b" 10 durable || no_setup "$(cat first)"
stop a b
start B "c d"; play second "c d" 9000 durable || no_setup "$(cat second)"
stop c d
find "$S" -type f -delete
op recover --from "$T"/c/store-* || wrong "recover --from failed"
if ! control; then
  start C "a b"
  ! play third "a b" || wrong "the job resumed from step $(restored third), unasked"
  grep -q "checkpoint $(saved_id second 9000).*nodes that saved it" third || wrong "the error does not say what is missing: $(cat third)"
  stop a b
fi
start D "c d"; play fourth "c d"
[ "$(restored fourth)" = 9000 ] || wrong "the job did not resume on its own nodes: $(cat fourth)"
op drain --wait && op verify --store-only || wrong "the store did not get step 9000 again"

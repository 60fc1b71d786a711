#!/bin/bash
# The operator pins step 20, the job's newest. A purge takes the whole store, and `kedge recover --from` goes on from the nodes' copies.
# Wrong: step 10 is pinned as "found by kedge recover", but step 20, the real pin, is not. Two saves later it is deleted.
# Right: recover "pins every checkpoint, also those that the nodes bring", so step 20 stays.
# With CONTROL=1 the job saves step 25 before the purge, so that the pin is not the newest.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --restore-wait 5s; done; up 2; }
start one
play first "n0 n1" 10 durable 20 durable && op pin "$(saved_id first 20)" || no_setup "$(cat first)"
! control || play more "n0 n1" 25 durable || no_setup "$(cat more)"
op drain --wait || no_setup "no drain"
stop n0 n1
find "$S" -type f -delete
op recover --from "$T"/n0/store-* || no_setup "recover fails"
start two
await holds list "any(c['step'] == 20 and c['state'] == 'durable' for c in j)"
op list
play second "n0 n1" 30 durable 40 durable 50 durable && op drain --wait || no_setup "$(cat second)"
op list
[[ " $(steps durable) " == *" 20 "* ]] || wrong "the pin of step 20, which the nodes brought back whole, is deleted: the store has $(steps durable)"
right "step 20 is kept"

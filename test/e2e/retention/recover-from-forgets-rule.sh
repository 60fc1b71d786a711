#!/bin/bash
# A job's store has the rule 2,10steps:100, given once with `kedge keep` as in the recipe. A purge takes the store, and `kedge recover --from` goes on from the nodes.
# Wrong: the new log has no rule. The next agents give it theirs, "2", so the job deletes every later month, with status OK.
# Right (promise 8): the rule comes back, and the later months are kept.
# With CONTROL=1 the purge takes only the log, so the plain `kedge recover` is used.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --restore-wait 5s; done; up 2; }
new_store; store_made=1
op keep 2,10steps:100 || no_setup "no rule"
start one
play first "n0 n1" 10 durable 20 durable 25 && op drain --wait || no_setup "$(cat first)"
stop n0 n1
if control; then purged=$S/log from=(); else purged=$S from=(--from "$T"/n0/store-*); fi
find "$purged" -type f -delete
op recover "${from[@]}" >said 2>&1 || no_setup "$(cat said)"
cat said
start two
play second "n0 n1" 30 durable 40 durable 50 durable 60 durable && op drain --wait || no_setup "$(cat second)"
op list
[[ " $(steps durable) " == *" 30 40 "* ]] || wrong "the months 30 and 40 are deleted: the store has $(steps durable). $(op keep)"
right "the months are kept"

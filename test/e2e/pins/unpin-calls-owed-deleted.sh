#!/bin/bash
# The rule names a pin that only the nodes have. It is unpinned, the agents end, and the operator unpins it again to give it up.
# Wrong: the command says that it is deleted, though the nodes keep it and the store is still owed it.
# Right: it says that this takes agents. With CONTROL=1 the first unpin is left out.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --keep-durable 2,5steps:50 --drain-rate 1KB/s; done; up 2; }
start A
play first "n0 n1" p5 6 7 8 || no_setup "$(cat first)"
id=$(saved_id first 5)
control || op unpin "$id" || no_setup "the first unpin fails"
stop n0 n1
op unpin "$id" >answer 2>&1 || no_setup "$(cat answer)"
start B
await holds list "any(c['id'] == $id and c['state'] == 'saved' for c in j)"
! grep deleted answer || wrong "checkpoint $id was called deleted, and is still kept"
control || grep 'while agents are running' answer || wrong "the way to give it up is not named: $(cat answer)"
right "the answer was true"

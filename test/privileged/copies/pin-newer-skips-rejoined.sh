#!/bin/bash
# Steps 20 and 30 wait for a slow store. The operator rolls back to step 10, and undoes that with a rollback to step 40. The allocation ends.
# With no agents, the operator then runs `kedge rollback --pin-newer` to step 10, and the job goes on, on the same nodes.
# Wrong: steps 20 and 30 are not pinned, and are deleted, since the first rollback that passed them over had no --pin-newer.
# Right (promise 8, and the flag's help): the rollback pins all that it leaves behind.
# With CONTROL=1 the first two rollbacks are left out.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --keep 4; done; up 2; }
start A
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1
start B --drain-rate 1KB/s
play second "n0 n1" 20 30 40 || no_setup "$(cat second)"
await holds list "not any(c.get('bundles_unsynced') for c in j)"
stop n0 n1
start C
op drain --wait || no_setup "no drain"
control || { op rollback "$(saved_id first 10)" && op rollback "$(saved_id second 40)"; } || no_setup "no rollback"
[ "$(steps saved)" = "20 30" ] || no_setup "$(op list)"
stop n0 n1
op rollback "$(saved_id first 10)" --pin-newer || no_setup "no rollback without agents"
start D
play third "n0 n1" 11 12 13 14 15 || no_setup "$(cat third)"
op drain --wait || no_setup "no last drain"
op list
[[ " $(steps durable) " == *" 20 30 "* ]] || wrong "--pin-newer left steps 20 and 30 unpinned, and the store has only $(steps durable)"
right "steps 20 and 30 are pinned and durable"

#!/bin/bash
# Steps 10 and 20 are durable, and the operator rolls back to step 10. The store's log is then replaced by one from before the rollback, as in a
# copy that read log/ before checkpoints/. The rollback's manifest is still there. The operator runs `kedge recover`, and starts other nodes.
# Wrong: `recover` finds nothing amiss, and the job resumes from the abandoned step 20, behind the newest durable checkpoint.
# Right (promise 4): it resumes from the rollback, whose files are all in the store, or is refused.
# With CONTROL=1 the log is lost instead.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent "$1"0 r0 "$2" --nodes 2 --restore-wait 5s; agent "$1"1 r1 "$2" --nodes 2 --restore-wait 5s; up 2; }
start n one
play first "n0 n1" 10 durable 20 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1; cp -a "$S/log" old-log
op rollback --step 10 || no_setup "no rollback"
rm -r "$S/log"; control || mv old-log "$S/log"
op recover || right "recover refuses"
start m two
play second "m0 m1"; cat second
[ "$(restored second)" = 20 ] && wrong "the job resumed from the abandoned step 20, though the store has the durable rollback to step 10"
right "$(head -n 1 second)"

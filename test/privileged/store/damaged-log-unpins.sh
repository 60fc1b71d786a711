#!/bin/bash
# The operator pins step 10, and the job goes on to step 40. The newest entries of the store log are then emptied, as a copy leaves them when
# the disk fills. The operator runs `kedge recover`, whose help says that it "pins those that might have been pinned", and the job goes on.
# Wrong: `recover` pins nothing if the log is damaged, though it does if the log is missing. So retention deletes step 10.
# Right: step 10 is still there after the job has gone on.
# With CONTROL=1 those entries are removed, and not emptied.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2 --restore-wait 5s; agent n1 r1 "$@" --nodes 2 --restore-wait 5s; up 2; }
start one
play first "n0 n1" 10 durable && op pin "$(saved_id first 10)" --note 'end of spin-up' || no_setup "$(cat first)"
play first "n0 n1" 20 durable 30 durable 40 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1
for entry in $(ls -d "$S"/log/* | grep -v /000000000001); do if control; then rm "$entry"; else : >"$entry"; fi; done
op recover || right "recover refuses"
start two
play second "n0 n1" 50 durable 60 durable 70 durable && op drain --wait || no_setup "$(cat second)"
op list
[[ " $(steps durable) " == *" 10 "* ]] && right "step 10 is kept"
wrong "the pin of step 10 is deleted; the store has steps $(steps durable)"

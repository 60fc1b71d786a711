#!/bin/bash
# A store with a pin of step 20 is backed up. The operator unpins it by mistake, copies the backup into place, and runs `kedge recover`, of which
# operate.md says: "That pins each whole checkpoint". The job goes on.
# Wrong: `recover` pins neither step 10 nor step 20, and says nothing. Both are deleted.
# Right: the backup's checkpoints are pinned, so they stay.
# With CONTROL=1 the store's log is lost as well.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2 --restore-wait 5s; agent n1 r1 "$@" --nodes 2 --restore-wait 5s; up 2; }
start one
play first "n0 n1" 10 durable p20 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup
op unpin "$(saved_id first 20)" || no_setup "no unpin"
cp -a backup/. "$S"
control && rm -r "$S/log"
op recover || no_setup "recover fails"
start two
play second "n0 n1" 30 durable 40 durable 50 durable && op drain --wait || no_setup "$(cat second)"
[[ "$(steps durable)" == "10 20 "* ]] && right "the backup's checkpoints are kept"
wrong "the backup had step 10 and a pin of step 20; after recover and three saves, the store has steps $(steps durable)"

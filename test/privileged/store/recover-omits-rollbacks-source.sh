#!/bin/bash
# A job with a pin of step 10 was once rolled back to it, and has gone on since. The store is backed up, and then reset by mistake. The operator copies
# the backup over the store and runs `kedge recover`. The job goes on, and the operator unpins what is "found by kedge recover", as its message says.
# Wrong: `recover` lists only the newest manifest of each directory, which here is the old rollback's. The job's own pin is not listed, and its
# data stands among the found ones, so it is deleted with them.
# Right: every whole checkpoint is listed again, and the job's pin stays.
# With CONTROL=1 there was no rollback.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$1" --nodes 2; agent n1 r1 "$1" --nodes 2; up 2; }
start one
play first "n0 n1" p10 durable || no_setup "$(cat first)"
control || op rollback --step 10 || no_setup "no rollback"
play second "n0 n1" 20 durable 30 durable 40 durable && op clean || no_setup "$(cat second)"
stop n0 n1; cp -a "$S" backup
op reset --yes && cp -a backup/. "$S" && op recover || no_setup "the backup is not back"
start two
play third "n0 n1" 50 durable 60 durable || no_setup "$(cat third)"
for id in $(ask list "*[c['id'] for c in j if 'kedge recover' in c['pin_note']]"); do op unpin "$id"; done
op drain --wait
[[ " $(steps durable) " == *" 10 "* ]] && right "the job's pin stays"
wrong "recover did not list the job's pin $(saved_id first 10), and step 10 is deleted; the store has steps $(steps durable)"

#!/bin/bash
# A backup lacks one file of step 20. The operator later pins step 20. The store is lost, the backup is put back, and `kedge recover` is run,
# which "pins every checkpoint, also those that the nodes bring". The nodes write the file again, and the job goes on.
# Wrong: step 20 is whole again, but nothing pins it, so the user's pin is deleted.
# Right: it is pinned like the others, and stays.
# With CONTROL=1 the backup is whole.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --restore-wait 5s; done; up 2; }
start one
play first "n0 n1" 10 durable 20 durable && op drain --wait || no_setup "$(cat first)"
id=$(saved_id first 20)
stop n0 n1; cp -a "$S" backup
control || rm backup/checkpoints/"$id"-*/00/*.bundle
op pin "$id" || no_setup "no pin"
rm -r "$S"; cp -a backup "$S"
op recover || no_setup "recover fails"
start two
await holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)"
op list
play second "n0 n1" 30 durable 40 durable 50 durable && op drain --wait || no_setup "$(cat second)"
op list
[[ " $(steps durable) " == *" 20 "* ]] || wrong "the nodes made step 20 whole, and the job resumed from step $(restored second), but that pin is deleted: the store has $(steps durable)"
right "step 20 is kept"

#!/bin/bash
# A store is copied twice into the same backup. The second pass gets the log and the manifests of steps 30 and 40, but not all their bundles.
# The store and the nodes are lost, the backup is moved to the store's path, and a queued job starts its agents.
# Wrong: they follow the log's tombstone and delete step 20, the newest checkpoint that is whole.
# Right (operate.md, "After a backup is put back"): nothing whole is deleted, and after `kedge recover` the job can go on from step 20.
# With CONTROL=1 the operator runs `kedge recover` before the agents start.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1; do agent n$i r$i A --nodes 2; done; up 2
play first "n0 n1" 20 durable 30 durable || no_setup "the first run"
oldest=$(saved_id first 20)
mkdir $T/backup; cp -a $S/checkpoints $T/backup
play second "n0 n1" 40 durable || no_setup "the second run"
lacks() { ! compgen -G "$S/checkpoints/$1-*" >/dev/null; }
within 120 lacks $oldest || no_setup "step 20 was not collected"
stop n0 n1
cp -a $S/. $T/backup; rm $T/backup/checkpoints/{$(saved_id first 30),$(saved_id second 40)}-*/01/*.bundle || no_setup "the backup"
rm -r $S; mv $T/backup $S
[ -z "$CONTROL" ] || op recover
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 3s; done; up 2
play third "m0 m1"; cat $T/third
within 3 lacks $oldest && wrong "the agents deleted step 20"
op recover; op list
op rollback $oldest || exit 1
play fourth "m0 m1"; cat $T/fourth
[ "$(restored fourth)" = 20 ] || exit 1

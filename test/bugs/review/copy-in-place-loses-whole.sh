#!/bin/bash
# A store is copied twice into the same backup. The second pass gets the log and the manifests of steps 30 and 40, but not all their bundles.
# The store and the nodes are lost, the backup is moved to the store's path, and a queued job starts its agents.
# Wrong: they follow the log's tombstone and delete step 20, the newest checkpoint that is whole.
# Right (format.md, "Copies and backups"): nothing whole is deleted, and after `kedge recover` the job can go on from step 20.
# With CONTROL=1 the operator runs `kedge recover` before the agents start.
. "$(dirname "$0")/../control/lib.sh"
for i in 0 1; do agent n$i r$i A --nodes 2; done; up 2
run first "n0 n1" 20 durable 30 durable || nope "the first run"
mkdir $d/backup; cp -a $store/checkpoints $d/backup
run second "n0 n1" 40 durable || nope "the second run"
lacks() { ! compgen -G "$store/checkpoints/$1-*" >/dev/null; }
within 30 lacks 1000000001 || nope "step 20 was not collected"
stop n0 n1
cp -a $store/. $d/backup; rm $d/backup/checkpoints/100000000[23]-*/01/*.bundle || nope "the backup"
rm -r $store; mv $d/backup $store
[ -z "$CONTROL" ] || op recover
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 1s; done; up 2
run third "m0 m1"; cat $d/third
within 3 lacks 1000000001 && { echo "the agents deleted step 20"; exit 1; }
op recover; op list
op rollback 1000000001 || exit 1
run fourth "m0 m1"; cat $d/fourth
[ "$(restored fourth)" = 20 ] || exit 1

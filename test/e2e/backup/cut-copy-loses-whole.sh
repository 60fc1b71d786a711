#!/bin/bash
# As copy-in-place-loses-whole, but the second `cp` into the backup was cut short in the middle of a file: step 30 lacks a bundle, and step 40's last is short.
# The store and the nodes are lost, the backup is moved to the store's path, and a queued job starts its agents.
# Wrong: step 40 has all its names, so the agents delete step 20, the only checkpoint that is whole.
# Right (operate.md, "After a backup is put back"): nothing whole is deleted, and after `kedge recover` the job can go on from step 20.
# CONTROL=1: the copy ended just before that file, not in it.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1; do agent n$i r$i A --nodes 2; done; up 2
play first "n0 n1" 20 durable 30 durable || no_setup "the first run"
oldest=$(saved_id first 20)
mkdir "$T/backup"; cp -a "$S"/checkpoints/$oldest-* "$T/backup"
play second "n0 n1" 40 durable || no_setup "the second run"
lacks() { ! compgen -G "$S/checkpoints/$1-*" >/dev/null; }
within 120 lacks $oldest || no_setup "step 20 was not collected"
stop n0 n1
mv "$T/backup"/* "$S/checkpoints"
rm "$S"/checkpoints/$(saved_id first 30)-*/01/*.bundle || no_setup "the backup"
last=("$S"/checkpoints/$(saved_id second 40)-*/01/*.bundle)
if [ -n "$CONTROL" ]; then rm "${last[0]}"; else truncate -c -s 128K "${last[0]}"; fi
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 3s; done; up 2
play third "m0 m1"; cat "$T/third"
within 3 lacks $oldest && { op list; wrong "the agents deleted step 20"; }
op recover; op rollback $oldest || exit 1
play fourth "m0 m1"; cat "$T/fourth"
[ "$(restored fourth)" = 20 ] || exit 1

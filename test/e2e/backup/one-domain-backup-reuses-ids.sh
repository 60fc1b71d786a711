#!/bin/bash
# Two nodes are in one domain. The store is backed up at step 10, and the next allocation saves steps 20 and 30. The backup is put back, and the same
# nodes start again with their disks, which have the copies of steps 20 and 30.
# Wrong: nodes in one domain keep no commit records. So step 30 is not listed, its copies are deleted, and step 15 gets the ID that step 20 had.
# Right (promise 5, and operate.md, "After a backup is put back"): step 30 is passed over and pinned, and IDs go on rising.
# With CONTROL=1 the nodes are in two domains.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n "r${CONTROL:+$n}" "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a b; cp -a "$S" "$T/backup"
start B
play second "a b" 20 durable 30 durable || no_setup "the second run: $(cat "$T/second")"
stop a b; rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start C
choose 10
play third "a b" 15 durable || no_setup "the third run: $(cat "$T/third")"
op list; rc=0
within 60 holds list "[c for c in j if c['step'] == 30 and c['pinned']]" || { echo "WRONG: step 30 is not kept"; rc=1; }
[ "$(saved_id third 15)" -gt "$(saved_id second 30)" ] || { echo "WRONG: ID $(saved_id third 15) came after $(saved_id second 20) and $(saved_id second 30)"; rc=1; }
exit $rc

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes are in one domain. The store is backed up at step 10, and the next allocation saves steps 20 and 30. The backup is put back, and the same
# nodes start again with their disks, which have the copies of steps 20 and 30.
# Wrong: nodes in one domain keep no commit records. So step 30 is not listed, its copies are deleted, and step 15 gets the ID that step 20 had.
# Right (promise 5, and operate.md, "After a backup is put back"): step 30 is passed over and pinned, and IDs go on rising.
# With CONTROL=1 the nodes are in two domains.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in a b; do agent $n "r${CONTROL:+$n}" "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A
run first "a b" 10 durable || nope "the first run: $(cat "$d/first")"
stop a b; cp -a "$store" "$d/backup"
start B
run second "a b" 20 durable 30 durable || nope "the second run: $(cat "$d/second")"
stop a b; rm -rf "$store"; cp -a "$d/backup" "$store"
op recover || nope "recover"
start C
run third "a b" 15 durable || nope "the third run: $(cat "$d/third")"
op list; rc=0
within 5 holds list "[c for c in j if c['step'] == 30 and c['pinned']]" || { echo "WRONG: step 30 is not kept"; rc=1; }
[ "$(id_of third 15)" -gt "$(id_of second 30)" ] || { echo "WRONG: ID $(id_of third 15) came after $(id_of second 20) and $(id_of second 30)"; rc=1; }
exit $rc

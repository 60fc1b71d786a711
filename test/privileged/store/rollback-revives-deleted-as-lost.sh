#!/bin/bash
# One of three nodes is down while the job goes on, and retention deletes the checkpoints that it had. The operator rolls back to a pin,
# and the next allocation has all three nodes again, with their disks.
# Wrong: the deleted checkpoints are listed again, as lost, and `kedge verify` exits with 7, though every kept checkpoint is whole.
# Right (promise 9): an old disk misleads nobody, so nothing is listed as lost and verify exits with 0.
# CONTROL=1 leaves the rollback out.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1 2; do agent n$n rack$n A --nodes 3; done
up 3
play first "n0 n1 n2" p1 durable 2 durable 3 durable || no_setup "$(cat first)"
await_record "$(saved_id first 3)" n2
stop n2
up 2
play second "n0 n1 n1" 4 durable 5 durable 6 durable || no_setup "$(cat second)"
await holds list "[c['step'] for c in j] == [1, 5, 6]"
control || op rollback --step 1 || no_setup "no rollback"
stop n0 n1
for n in 0 1 2; do agent n$n rack$n B --nodes 3; done
up 3
op verify >verify.log 2>&1; status=$?
op list; cat verify.log
lost=$(steps lost)
[ $status = 0 ] && [ -z "$lost" ] || wrong "verify exits with $status, and the deleted steps '$lost' are listed as lost"
right "the deleted checkpoints stay deleted"

#!/bin/bash
# The store is backed up at step 40. The operator then rolls back to a pin of step 10, which only the store has, and the allocation ends. The site puts
# the backup in the store's place. The nodes still have the rollback's record.
# Wrong: the job resumes from the abandoned step 40, and nobody is asked.
# Right (promise 4): the store is older than the nodes, so the operator chooses.
# With CONTROL=1 the store is not replaced.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A
play first "n0 n1" p10 durable 20 durable 30 durable 40 durable && op clean || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup
start B
op rollback --step 10 && within 120 ask list "j[-1]['id']" >rollback || no_setup "no rollback"
await_record "$(cat rollback)" n0 n1
stop n0 n1
control || { rm -r "$S"; mv backup "$S"; }
start C
if ! play second "n0 n1"; then
  choose 10
  play second "n0 n1" 11 durable || wrong "the job does not go on: $(cat second)"
fi
[ "$(restored second)" = 10 ] || wrong "the job resumed unasked from step $(restored second), which a rollback had left"
right "the job resumed from step 10"

#!/bin/bash
# Diskless agents have room for one checkpoint and the next. A file of a durable one is purged while the store is away, and the job calls on.
# Wrong: the nodes give up its only good copies with no look, so it is lost.
# Right (promise 7): lack of room never costs a durable checkpoint.
# With CONTROL=1 nothing is purged.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=20 KEDGE_REQUIRED_TIMEOUT=20
for n in 0 1; do agent n$n r$n A --nodes 2 --diskless --memory 44MiB --keep 1 --keep-durable 8; done; up 2
launch first "n0 n1" 10 durable awaitgo r20 r30 r40 r50
await said first "durable step 10"
id=$(saved_id first 10)
mv "$S" away
control || rm away/checkpoints/"$id"-*/00/*.bundle
touch go; ended || no_setup "$(cat first)"
grep '^rank 0' first
mv away "$S"
op verify; op list
within 20 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "step 10 is lost: its only good copies were given up for memory"
right "step 10 is whole"

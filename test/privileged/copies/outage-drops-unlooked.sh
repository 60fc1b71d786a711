#!/bin/bash
# Agents have the default --keep and nine states of disk. Two checkpoints are durable, and a file of the newer is purged. The store then goes away,
# and the job saves on.
# Wrong: the nodes give up the copies of both with no look, so the newest durable checkpoint is lost.
# Right (promise 7): every call is saved, and a copy of each bundle stays to mend the store from.
# With CONTROL=1 nothing is purged.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=60 KEDGE_REQUIRED_TIMEOUT=60
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB --keep-durable 8; done; up 2
launch first "n0 n1" 10 durable 20 durable awaitgo r30 r40 r50 r60 r70
await said first "durable step 20"
id=$(saved_id first 20)
mv "$S" away
control || rm away/checkpoints/"$id"-*/00/*.bundle
touch go; ended || no_setup "$(cat first)"
! said first missed || wrong "with the store away: $(grep -m1 '^rank 0 missed' first)"
mv away "$S"
await op drain --wait
op verify; op list
within 60 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "step 20 is lost: its only good copies were given up for room"
right "all calls were saved, and step 20 is whole"

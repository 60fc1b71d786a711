#!/bin/bash
# The rule keeps every hundredth step. Step 100 is durable, and also on both nodes, which have 9 states of disk. A file of it is purged, and the
# store goes away for a while. The job saves on.
# Wrong: the nodes give up their copies of step 100 for room, although the look at the store has failed, so it is lost.
# Right (promises 2 and 7): Kedge looks before copies go, and lack of room never costs a checkpoint that the rule names.
# With CONTROL=1 the store stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=10 KEDGE_REQUIRED_TIMEOUT=10
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB --keep-durable 2,100steps:5; done; up 2
launch first "n0 n1" 100 durable awaitgo r110 r120 r130 r140 r150
await said first "durable step 100"
id=$(saved_id first 100) place=$S
control || { mv "$S" away; place=away; }
rm "$place"/checkpoints/"$id"-*/00/*.bundle
touch go; ended || no_setup "$(cat first)"
control || mv away "$S"
op verify; op list
within 10 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "step 100, which the rule names, is lost: its only copies were given up for room"
right "step 100 is whole again"

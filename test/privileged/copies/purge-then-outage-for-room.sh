#!/bin/bash
# With --keep 8, a durable pin is also on both nodes. A file of it is purged, and the store then goes away for a while. Other files leave the nodes
# short of room meanwhile.
# Wrong: they give up the pin's copies, although the look at the store has failed, so the pin is lost.
# Right (promise 7): lack of room never costs a pin. The new checkpoint is skipped, or other copies go.
# With CONTROL=1 the store stays.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=2048 TRY=10 KEDGE_REQUIRED_TIMEOUT=10
at_exit 'umount -l "$T"/n[01]'
for n in 0 1; do truncate -s 128M img$n && mkfs.ext4 -q -m0 img$n && mkdir n$n && mount -o loop img$n n$n || no_setup "no disk"; done
for n in 0 1; do agent n$n r$n A --nodes 2 --keep 8; done; up 2
launch first "n0 n1" p10 durable awaitgo r20 r30 r40 r50 r60 r70 r80
await said first "durable step 10"
id=$(saved_id first 10)
rm "$S"/checkpoints/"$id"-*/00/*.bundle
control || mv "$S" away
for n in n0 n1; do fallocate -l $(($(df --output=avail $n | tail -n 1) - 14000))K $n/others || no_setup "no filler"; done
touch go; ended || no_setup "$(cat first)"
grep '^rank 0' first
control || mv away "$S"
op verify; op list
within 10 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "the pin of step 10 is lost: its only copies were given up for room"
right "the pin is whole again"

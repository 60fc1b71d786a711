#!/bin/bash
# One server of the store is dead, so that opening one kept bundle hangs. A purge then takes a bundle of a newer checkpoint.
# Wrong: the leader's look waits at the first file for good, and the newer checkpoint stays durable without its bundle.
# Right (promise 2: the leader keeps looking): the bundle is written again from the nodes. With CONTROL=1 no file hangs.
# Needs: fuse3 libfuse3-dev gcc.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
build faultyfs.c faultyfs
mkdir job view
./faultyfs job view 2>/dev/null &
first_at_exit 'chmod -R -t "$T/job"; umount -l "$T/view"'
await mountpoint -q view
S=$T/view/store
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first n0 1 durable 2 durable || no_setup "$(cat first)"
older=(job/store/checkpoints/"$(saved_id first 1)"-*/00/*.bundle) newer=(job/store/checkpoints/"$(saved_id first 2)"-*/00/*.bundle)
control || chmod +t "${older[0]}" || no_setup "no older bundle"
rm "${newer[0]}" || no_setup "no newer bundle"
within 115 test -e "${newer[0]}" || wrong "the purged bundle was not missed, and these steps are called durable: $(steps durable)"
right "the purged bundle was written again"

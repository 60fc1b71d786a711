#!/bin/bash
# A member has two nodes in each of two racks, and each rack has three spares. During an outage of the shared file system, its two nodes in one rack die in turn.
# Wrong: it borrows both spares from the other rack. All its nodes are then in one domain, so it can save only through the store, even after the outage.
# Right: it takes spares that keep it in two racks, as it does with no outage. CONTROL=1 leaves the outage out.
# Needs: fuse3 libfuse3-dev gcc.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members
imitate_hosts
build_rank; build faultyfs.c faultyfs
mkdir job view
./faultyfs job view 2>/dev/null &
first_at_exit 'rm -f "$T/fails"; umount -l "$T/view"'
await mountpoint -q view
S=$T/view/store; new_store
kedge run --ensemble "$T/view/all" --store "$S" --hosts a1,a2,a3,a4,a5,b1,b2,b3,b4,b5 --spares 6 --shell ssh --agent "--topology $T/racks.txt" -- \
  sh -c '[ $KEDGE_LAUNCH = 1 ] || exec ./rank +1 touchsaved$KEDGE_LAUNCH awaitnever; exec ./rank 1 durable touchbegun awaitgo 2 touchsaved1 awaitnever' >log 2>&1 &
await test -e begun
control || touch fails
touch go
for launch in 1 2; do
  await test -e saved$launch
  touch "b$launch.off"
  await said . "launch $((launch + 1)):"
done
grep '^kedge' log | cut -c1-200
[[ $(nodes_of .) == *b* ]] || wrong "the member is on $(nodes_of .), all in one rack, though the other has three free spares"
right "the member is on $(nodes_of .)"

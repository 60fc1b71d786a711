#!/bin/bash
# An ensemble's directory is on a file system that hangs, and a member's store is on another, which is well. One of its nodes dies, and a spare is free.
# Wrong: the member borrows no spare, since its store is not down, and stands still.
# Right (ensemble.md): "While the directory is out of reach, a member takes a spare that was free". With CONTROL=1 the store is on the file system that hangs, too.
# Needs: fuse3 libfuse3-dev gcc.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members
imitate_hosts
echo 'c1 north' >>racks.txt
build_rank; build faultyfs.c faultyfs
mkdir job view
./faultyfs job view 2>/dev/null &
first_at_exit 'rm -f "$T/hangs"; umount -l "$T/view"'
await mountpoint -q view
! control || S=$T/view/store
new_store
kedge run --ensemble "$T/view/all" --store "$S" --hosts a1,b1,c1,a2 --spares 1 --shell ssh --agent "--topology $T/racks.txt" -- \
  sh -c '[ $KEDGE_LAUNCH = 1 ] || exec ./rank 4 touchresumed; exec ./rank 1 durable touchbegun awaithangs 2 3 touchsaved awaitnever' >log 2>&1 &
await test -e begun
touch hangs
await test -e saved
touch b1.off
within 60 test -e resumed; resumed=$?
grep '^kedge' log | cut -c1-300
[ $resumed = 0 ] || wrong "a minute after its node died, the member has not resumed on the free spare"
right "it resumed during the outage"

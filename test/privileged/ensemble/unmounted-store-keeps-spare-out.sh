#!/bin/bash
# The shared file system is unmounted for repair, and a member of an ensemble goes on saving to its three racks. One of its nodes dies, and a spare is free.
# Wrong: the spare's agent finds no store and exits before it has asked for a briefing, so the member stands still for as long as the outage lasts.
# Right (ensemble.md): it resumes during the outage, and writes nothing under the mount point. With CONTROL=1 the file system stays mounted, and gives errors.
# Needs: fuse3 libfuse3-dev gcc.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members
imitate_hosts
echo 'c1 north' >>racks.txt
build_rank; build faultyfs.c faultyfs
mkdir job view
./faultyfs job view 2>/dev/null &
first_at_exit 'rm -f "$T/fails"; umount -l "$T/view"'
await mountpoint -q view
S=$T/view/store; new_store
kedge run --ensemble "$T/view/all" --store "$S" --hosts a1,b1,c1,a2 --spares 1 --shell ssh --agent "--topology $T/racks.txt" -- \
  sh -c '[ $KEDGE_LAUNCH = 1 ] || exec ./rank 4 touchresumed; exec ./rank 1 durable touchbegun awaitfails 2 3 touchsaved awaitnever' >log 2>&1 &
await test -e begun
control || umount -l view || no_setup "umount"
touch fails
await test -e saved
touch b1.off
within 60 test -e resumed; resumed=$?
grep -v "^rank" log | cut -c1-300
[ $resumed = 0 ] || wrong "a minute after its node died, the member has not resumed on the free spare"
control || [ ! -e view/store ] || wrong "the spare has made a second store under the mount point"
right "it resumed during the outage"

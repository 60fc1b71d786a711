#!/bin/bash
# A job on one node has a durable checkpoint. One byte near the end of its file rots on the store's device, as a real fault would, and not through
# this node's page cache. The operator runs `kedge verify` and `kedge clean`. The store is later mounted anew, as any other node sees it.
# Wrong: both commands read that part from the cache, and exit with 0. The node's good copy is deleted, and the job cannot be restored.
# Right (promise 2): the damage is found and mended, and step 10 is restored.
# CONTROL=1 drops the file from the cache before the commands.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
mkdir shared; S=$T/shared/store
{ mkfs.ext4 -q -b 4096 device 128M && mount -o loop device shared; } >/dev/null || no_setup "no loop device"
at_exit 'umount "$T/shared"'
export KB=8192
agent n0 r0 first --nodes 1; up 1
play first n0 10 durable || no_setup "$(cat first)"

file=$(find "$S/checkpoints" -name '*.bundle')
byte=$(($(stat -c %s "$file") - ${BACK:-100}))
sync -f "$file"
# The kernel is asked, by FIBMAP, since the device may have the file's map only in its journal.
block=$(python3 -S -c "import fcntl,struct,sys; print(*struct.unpack('i', fcntl.ioctl(open(sys.argv[1]), 1, struct.pack('i', $((byte / 4096))))))" "$file")
((block > 0)) || no_setup "the byte's block is not known"
flip device $((block * 4096 + byte % 4096))
! control || dd if="$file" iflag=nocache count=0 status=none

op verify; verified=$?
op clean || right "clean refuses"
stop n0
{ umount shared && mount -o loop device shared; } || no_setup "no new mount"
agent n0 r0 second --nodes 1; up 1
play second n0 || wrong "verify exited with $verified and clean with 0, and then: $(cat second)"
right "$(cat second)"

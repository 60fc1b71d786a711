#!/bin/bash
# Two nodes in two racks have the --memory that memory.md asks for. One disk hangs, a checkpoint is saved through the store,
# and the job crashes. The sick node has nobody to hand its copy to.
# Wrong: that copy stays in the rank's buffer, compressed. The restore wants a second buffer, and fails.
# Right (promise 4): the job resumes, and the checkpoint still survives the loss of the other node (promise 1). Needs a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
build state.c rank
export KEDGE_SNAPSHOT=copy
first_at_exit 'fsfreeze -u "$T/n0"'; at_exit 'umount -l "$T/n0"'
{ mkdir "$T/n0" && truncate -s 2G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
flags=(--memory 200MiB --restore-wait 10s)
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}"; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
play first n0 field 160 r1 saved110 die
grep -q 'saved110: rc 0' "$T/first" || no_setup "the first run: $(cat "$T/first")"
control || [ "$(steps durable)" = 1 ] || wrong "the save counts on a copy in memory: $(op list)"
resumes() {
    play "$1" "$2" field 160 die
    grep -q 'restore: rc 0 step 1' "$T/$1" && ! grep -q WRONG "$T/$1" || wrong "the $1 run did not resume: $(cat "$T/$1")"
}
resumes second n0
agent n2 r1 A "${flags[@]}"; up 3; stop n1
resumes third n2

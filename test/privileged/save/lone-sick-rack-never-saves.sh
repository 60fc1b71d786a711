#!/bin/bash
# Four nodes with default settings and 128 MiB each: three in one rack, and one in another. The lone node's disk hangs. The store is well.
# Wrong: that node refuses the third copy that it is sent, for its limit on memory, and no checkpoint is ever saved again.
# Right (promise 1, and "a node's disk hangs"): checkpoints are saved, with copies in its memory or through the store. Needs a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=2048 NOWAIT=1 OPTIONAL=1
export KEDGE_SNAPSHOT=copy KB=131072 GO_ON=1 WAIT=15
first_at_exit 'fsfreeze -u "$T/n0"'; at_exit 'umount -l "$T/n0"'
{ mkdir "$T/n0" && truncate -s 4G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
agent n0 r0 A --keep 1; for n in n1 n2 n3; do agent $n r1 A --keep 1; done; up 4
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
steps=(); for s in $(seq 100); do steps+=("$s" saved sleep1); done
launch job "n0 n1 n2 n3" "${steps[@]}"
saves() { [ "$(grep '^rank 0 saved' "$T/job" | sort -u | wc -l)" -ge 3 ]; }
skips() { [ "$(grep -c "^rank 0 missed .*: 2 " "$T/job")" -ge 10 ]; }
either() { saves || skips; }
within 120 either; saves && exit 0
wrong "checkpoints are not saved any more: $(tail -n 1 "$T/job")"

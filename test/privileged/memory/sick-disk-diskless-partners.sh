#!/bin/bash
# Three nodes in three racks, each with a rank. Node n0 has a disk, and the other two are --diskless. The disk hangs. The store is well.
# Wrong: every call is skipped with "no disk can take the copy of node n2", though n2 is diskless and the store could take the checkpoint.
# Right (promise 1: if "no node can stand in for a sick disk, a checkpoint may be saved only once it is durable"): the job goes on saving,
#   after at most three skips in a row: one for each of the two checkpoints that the nodes keep, and one more. Needs a loop device.
# CONTROL=1: the other nodes have disks.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KEDGE_SNAPSHOT=copy TRY=20
first_at_exit 'fsfreeze -u "$T/n0"'; at_exit 'umount -l "$T/n0"'
{ mkdir "$T/n0" && truncate -s 256M "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
others=(--diskless); [ -z "$CONTROL" ] || others=()
agent n0 r0 A --nodes 3 --attempt-deadline 12s; for n in 1 2; do agent n$n r$n A --nodes 3 --attempt-deadline 12s "${others[@]}"; done; up 3
launch job "n0 n1 n2" 1 durable "touch$T/1" "await$T/sick" t{10..19} "touch$T/2" sleep100
within 120 test -e "$T/1" || no_setup "the first save: $(cat "$T/job")"
fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
touch "$T/sick"; within 90 test -e "$T/2"; grep '^rank 0' "$T/job"
said job "saved step 18" && said job "saved step 19" || wrong "saving has stopped"
awk '/^rank 0 saved/ { skips = 0 } /^rank 0 missed/ && ++skips > 3 { exit 1 }' "$T/job" || wrong "over three calls in a row were skipped"

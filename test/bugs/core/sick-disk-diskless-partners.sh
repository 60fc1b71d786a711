#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Three nodes in three racks, each with a rank. Node n0 has a disk, and the other two are --diskless. The disk hangs. The store is well.
# Wrong: every call is skipped with "no disk can take the copy of node n2", though n2 is diskless and the store could take the checkpoint.
# Right (promise 1: if "no node can stand in for a sick disk, a checkpoint may be saved only once it is durable"): the job goes on saving,
#   after at most three skips in a row: one for each of the two checkpoints that the nodes keep, and one more. Needs a loop device.
# CONTROL=1: the other nodes have disks.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KEDGE_SNAPSHOT=copy WAIT=20
finish() { fsfreeze -u "$d/n0"; end_all; umount -l "$d/n0"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$d/n0" && truncate -s 256M "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
others=(--diskless); [ -z "$CONTROL" ] || others=()
agent n0 r0 A --nodes 3 --attempt-deadline 12s; for n in 1 2; do agent n$n r$n A --nodes 3 --attempt-deadline 12s "${others[@]}"; done; up 3
launch job "n0 n1 n2" 1 durable "mark$d/1" "await$d/sick" t{10..19} "mark$d/2" sleep100
within 60 test -e "$d/1" || nope "the first save: $(cat "$d/job")"
fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
touch "$d/sick"; within 90 test -e "$d/2"; grep '^rank 0' "$d/job"
said job "saved step 18" && said job "saved step 19" || { echo "saving has stopped"; exit 1; }
awk '/^rank 0 saved/ { skips = 0 } /^rank 0 missed/ && ++skips > 3 { exit 1 }' "$d/job" || { echo "over three calls in a row were skipped"; exit 1; }

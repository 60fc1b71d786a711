#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes in two racks have default caps and 128 MiB each. While step 1 drains, one disk hangs, step 2 is saved, and step 3 is pinned.
# The drain goes on with step 3, so step 2 stays in the sick node's memory as one of the last two saved, and the store never gets it.
# Wrong: with those copies the node has no room for another checkpoint, and only another checkpoint would free them. Nothing is saved again.
# Right (install.md: it "saves only as often as the store takes a checkpoint"): a later checkpoint is saved. Needs a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KEDGE_SNAPSHOT=copy KB=$((128 << 10))
finish() { fsfreeze -u "$d/n0"; end_all; umount -l "$d/n0"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$d/n0" && truncate -s 4G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
agent n0 r0 A --drain-rate 20MB/s; agent n1 r1 A --drain-rate 20MB/s; up 2
later=(); for step in $(seq 4 30); do later+=("t$step" sleep0.5); done
launch job "n0 n1" t1 "await$d/go" t2 p3 durable "${later[@]}"
synced() { [ "$(find "$d/n0" -name '*.bundle' | wc -l)" = 2 ]; }
{ within 60 said job "saved step 1" && within 60 synced; } || nope "the first save: $(cat "$d/job")"
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
touch "$d/go"
within 120 said job "durable step 3" || nope "the pin: $(cat "$d/job")"
saves() { sed -n '/^rank 0 durable step 3/,$p' "$d/job" | grep -q '^rank 0 saved'; }
either() { saves || said job "missed t9"; }
within 120 either; saves && exit 0
op list
echo "the drain is idle, and checkpoints are not saved any more: $(tail -n 1 "$d/job")"
exit 1

#!/bin/bash
# Two nodes in two racks have default caps and 128 MiB each. While step 1 drains, one disk hangs, step 2 is saved, and step 3 is pinned.
# The drain goes on with step 3, so step 2 stays in the sick node's memory as one of the last two saved, and the store never gets it.
# Wrong: with those copies the node has no room for another checkpoint, and only another checkpoint would free them. Nothing is saved again.
# Right (memory.md: it "saves only as often as the store takes a checkpoint"): a later checkpoint is saved. Needs a loop device.
# CONTROL=1: the disk does not hang.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KEDGE_SNAPSHOT=copy KB=$((128 << 10))
first_at_exit 'fsfreeze -u "$T/n0"'; at_exit 'umount -l "$T/n0"'
{ mkdir "$T/n0" && truncate -s 4G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
agent n0 r0 A --drain-rate 20MB/s; agent n1 r1 A --drain-rate 20MB/s; up 2
later=(); for step in $(seq 4 30); do later+=("t$step" sleep0.5); done
launch job "n0 n1" t1 "await$T/go" t2 p3 durable "${later[@]}"
synced() { [ "$(find "$T/n0" -name '*.bundle' | wc -l)" = 2 ]; }
{ within 120 said job "saved step 1" && within 120 synced; } || no_setup "the first save: $(cat "$T/job")"
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
touch "$T/go"
within 120 said job "durable step 3" || no_setup "the pin: $(cat "$T/job")"
saves() { sed -n '/^rank 0 durable step 3/,$p' "$T/job" | grep -q '^rank 0 saved'; }
either() { saves || said job "missed t9"; }
within 120 either; saves && exit 0
op list
wrong "the drain is idle, and checkpoints are not saved any more: $(tail -n 1 "$T/job")"

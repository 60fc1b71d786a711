#!/bin/bash
# Two nodes in two racks have default caps, 128 MiB each, and a slow store. One disk hangs, one step is saved, and a second waits for the store. Both ranks then pin step 3, the sick node's 4 s later.
# Wrong: the sick node lifts its limit on memory only once its own rank has called, so it refuses the partner's copy, and the pin is skipped.
# Right (memory.md: it takes more memory "for calls with KEDGE_REQUIRED or KEDGE_PIN"): the pin is saved. Needs a loop device.
# CONTROL=1: the ranks call together.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KEDGE_SNAPSHOT=copy KB=$((128 << 10))
first_at_exit 'fsfreeze -u "$T/n0"'; at_exit 'umount -l "$T/n0"'
{ mkdir "$T/n0" && truncate -s 4G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
agent n0 r0 A --drain-rate 20MB/s; agent n1 r1 A --drain-rate 20MB/s; up 2
fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
for r in 0 1; do
    lag=0; [ -n "$CONTROL" ] || lag=$((4 - 4 * r))
    KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=$r KEDGE_SIZE=2 KEDGE_SOCKET=$T/n$r.sock timeout 240 "$T/rank" t1 c2 sleep2 "sleep$lag" w3 >>"$T/job" 2>&1 &
    job+=($!)
done
within 120 said job "saved step 1" || no_setup "the first saves: $(cat "$T/job")"
both_saved() { [ "$(grep -c 'saved step 3' "$T/job")" = 2 ]; }
ended && both_saved && holds list "any(c['step'] == 3 and c.get('pinned') for c in j)" || wrong "the pin was not saved: $(cat "$T/job")"

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes in two racks have default caps, 128 MiB each, and a slow store. One disk hangs, and two steps are saved. Both ranks then pin step 3, the sick node's 4 s later.
# Wrong: the sick node lifts its limit on memory only once its own rank has called, so it refuses the partner's copy, and the pin is skipped.
# Right (install.md: it takes more memory "for calls with KEDGE_REQUIRED or KEDGE_PIN"): the pin is saved. Needs a loop device.
# CONTROL=1: the ranks call together.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KEDGE_SNAPSHOT=copy KB=$((128 << 10))
finish() { fsfreeze -u "$d/n0"; end_all; umount -l "$d/n0"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$d/n0" && truncate -s 4G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
agent n0 r0 A --drain-rate 100KB/s; agent n1 r1 A --drain-rate 100KB/s; up 2
fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
for r in 0 1; do
    lag=0; [ -n "$CONTROL" ] || lag=$((4 - 4 * r))
    pins=(); for n in 3 4 5 6; do pins+=("sleep$lag" "u$n" "mark$d/called$n.$r" "await$d/again$n"); done
    KEDGE_STORE=$store KEDGE_RUN=first KEDGE_RANK=$r KEDGE_SIZE=2 KEDGE_SOCKET=$d/n$r.sock "$d/rank" t1 sleep2 2 sleep2 "${pins[@]}" >>"$d/job" 2>&1 &
done
within 60 said job "saved step 2" || nope "the first saves: $(cat "$d/job")"
pinned() { op list | grep -q pinned; }
either() { pinned || op status | grep 'pin was missed' | grep -qv 'buffer was not ready'; }
called() { [ -e "$d/called$n.0" ] && [ -e "$d/called$n.1" ]; }
# A busy machine may not have a new buffer ready within max_stall. The next call has one, so the ranks pin the next step in the same way.
for n in 3 4 5 6; do
    within 60 called || { echo "a call did not return: $(cat "$d/job")"; exit 1; }
    if grep -q "missed u$n: .*buffer was not ready" "$d/job"; then touch "$d/again$n"; continue; fi
    within 60 either; pinned && exit 0
    echo "the pin of step $n was not saved: $(op status | grep -A3 ^Skips | xargs)"
    exit 1
done
nope "the machine was too slow to make the snapshot within max_stall"

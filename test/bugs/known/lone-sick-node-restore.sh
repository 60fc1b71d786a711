#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes in two racks have the --memory that install.md asks for, and a slow store. One disk hangs, a checkpoint is saved all the same,
# and the job crashes. The sick node has nobody to hand its copy to, so that stays in the rank's buffer, compressed.
# Wrong: the restore wants a second buffer, and fails at every launch until the drain has ended.
# Right (promise 4): the job resumes, and the checkpoint still survives the loss of the other node (promise 1). Needs a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
cc -O2 -o "$d/rank" "$here/../datapath/state.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
export KEDGE_SNAPSHOT=copy
finish() { fsfreeze -u "$d/n0"; end_all; umount -l "$d/n0"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$d/n0" && truncate -s 2G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
flags=(--drain-rate 100KB/s --memory 200MiB --restore-wait 10s)
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}"; up 2
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
run first n0 field 160 r1 saved60 die
grep -q 'saved60: rc 0' "$d/first" || nope "the first run: $(cat "$d/first")"
resumes() {
    run "$1" "$2" field 160 die
    grep -q 'restore: rc 0 step 1' "$d/$1" && ! grep -q WRONG "$d/$1" || { echo "the $1 run did not resume: $(cat "$d/$1")"; exit 1; }
}
resumes second n0
agent n2 r1 A "${flags[@]}"; up 3; stop n1
resumes third n2

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Four nodes with default settings and 128 MiB each: three in one rack, and one in another. The lone node's disk hangs. The store is well.
# Wrong: that node refuses the third copy that it is sent, for its limit on memory, and no checkpoint is ever saved again.
# Right (promise 1, and "a node's disk hangs"): checkpoints are saved, with copies in its memory or through the store. Needs a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
cc -O2 -o "$d/rank" "$here/../known/rank.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
export KEDGE_SNAPSHOT=copy MIB=128 GO_ON=1 WAIT=15
finish() { fsfreeze -u "$d/n0"; end_all; umount -l "$d/n0"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$d/n0" && truncate -s 4G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
agent n0 r0 A --keep 1; for n in n1 n2 n3; do agent $n r1 A --keep 1; done; up 4
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
steps=(); for s in $(seq 100); do steps+=("$s" saved sleep1); done
launch job "n0 n1 n2 n3" "${steps[@]}"
saves() { [ "$(grep '^rank 0 saved' "$d/job" | sort -u | wc -l)" -ge 3 ]; }
skips() { [ "$(grep -c "^rank 0, .*: 2 " "$d/job")" -ge 10 ]; }
either() { saves || skips; }
within 120 either; saves && exit 0
echo "checkpoints are not saved any more: $(tail -n 1 "$d/job")"
exit 1

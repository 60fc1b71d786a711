#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A job has a durable checkpoint. Its next allocation is on other nodes, where the store's file system, which /etc/fstab lists, is not mounted.
# Wrong: the agents make a new store in the mount point, and the job starts from the beginning.
# Right (promise 4): they refuse to start. Once it is mounted, the job resumes, and a new store can be made there.
# With CONTROL=1 the file system is mounted.
[ -n "$INSIDE" ] || { unshare -m true || exit 2; INSIDE=1 exec unshare -m bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
finish() { end_all; umount -l "$d/big disk" 2>/dev/null; rm -rf "$d"; }
mkdir "$d/shared" "$d/big disk"; store="$d/big disk/me/store"
printf '%s\n' "# $d a comment" "/dev/none / ext4 defaults 0 1" "$d/shared $d/big\\040disk none bind 0 0" "$d/shared $d/big none bind 0 0" >"$d/fstab"
mount --bind "$d/fstab" /etc/fstab && mount --bind "$d/shared" "$d/big disk" || nope "mount"
agent a0 r0 A --nodes 1; up 1
run first a0 10 durable || nope "the first run: $(cat "$d/first")"
stop a0
if [ -z "$CONTROL" ]; then
    umount "$d/big disk"
    agent b0 r0 B --nodes 1
    settled() { [ -e "$store/log" ] || grep -q "not mounted" "$d/b0.log"; }
    within 60 settled; cat "$d/b0.log"
    if [ -e "$store/log" ]; then up 1; run second b0; cat "$d/second"; exit 1; fi
    wait "${pid[b0]}" && exit 1
    mount --bind "$d/shared" "$d/big disk"
fi
agent c0 r0 C --nodes 1 --restore-wait 1s; up 1
run third c0; cat "$d/third"
[ "$(restored third)" = 10 ]

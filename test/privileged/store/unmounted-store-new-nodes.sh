#!/bin/bash
# A job has a durable checkpoint. Its next allocation is on other nodes, where the store's file system, which /etc/fstab lists, is not mounted.
# Wrong: the agents make a new store in the mount point, and the job starts from the beginning.
# Right (promise 4): they refuse to start. Once it is mounted, the job resumes, and a new store can be made there.
# With CONTROL=1 the file system is mounted.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$T/big disk"'
mkdir "$T/shared" "$T/big disk"; S="$T/big disk/me/store"
printf '%s\n' "# $T a comment" "/dev/none / ext4 defaults 0 1" "$T/shared $T/big\\040disk none bind 0 0" "$T/shared $T/big none bind 0 0" >"$T/fstab"
mount --bind "$T/fstab" /etc/fstab && mount --bind "$T/shared" "$T/big disk" || no_setup "mount"
agent a0 r0 A --nodes 1; up 1
play first a0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0
if [ -z "$CONTROL" ]; then
    umount "$T/big disk"
    agent b0 r0 B --nodes 1
    settled() { [ -e "$S/log" ] || grep -q "not mounted" "$T/b0.log"; }
    within 120 settled; cat "$T/b0.log"
    if [ -e "$S/log" ]; then up 1; play second b0; cat "$T/second"; exit 1; fi
    wait "${pid[b0]}" && exit 1
    mount --bind "$T/shared" "$T/big disk"
fi
agent c0 r0 C --nodes 1 --restore-wait 3s; up 1
play third c0; cat "$T/third"
[ "$(restored third)" = 10 ]

#!/bin/bash
# A job has a durable checkpoint on a shared file system that /etc/fstab does not list. Its next allocation is on other nodes, where that is not mounted.
# Wrong: the agents make a new store in the mount point, and the job starts from the beginning.
# Right (promise 4): they refuse to start. Once it is mounted, the job resumes. A store that was deleted can be made anew, under another mount point too.
# With CONTROL=1 the file system is mounted. Needs: libfuse3-dev fuse3 pkg-config.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$T/scratch/me" "$T/scratch"'
build faultyfs.c faultyfs
mkdir "$T/shared" "$T/scratch" "$T/home"; S=$T/scratch/me/store; export HOME=$T/home
share() { "$T/faultyfs" "$1" "$2" & within 120 mountpoint -q "$2" || no_setup "FUSE"; }
share "$T/shared" "$T/scratch"
agent a0 r0 A --nodes 1; up 1
play first a0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0
if [ -z "$CONTROL" ]; then
    umount -l "$T/scratch"
    agent b0 r0 B --nodes 1
    settled() { [ -e "$S/log" ] || grep -q "not mounted" "$T/b0.log"; }
    within 120 settled; cat "$T/b0.log"
    if [ -e "$S/log" ]; then up 1; play second b0; cat "$T/second"; exit 1; fi
    wait "${pid[b0]}" && exit 1
    share "$T/shared" "$T/scratch"
fi
agent c0 r0 C --nodes 1 --restore-wait 3s; up 1
play third c0; cat "$T/third"
[ "$(restored third)" = 10 ] || exit 1
# A container sees only a part of the file system.
stop c0; rm -r "$S"; umount -l "$T/scratch"; mkdir -p "$T/scratch/me"; share "$T/shared/me" "$T/scratch/me"
new_store; agent e0 r0 E --nodes 1
within 120 are_up 1 || { cat "$T/e0.log"; exit 1; }

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A job has a durable checkpoint on a shared file system that /etc/fstab does not list. Its next allocation is on other nodes, where that is not mounted.
# Wrong: the agents make a new store in the mount point, and the job starts from the beginning.
# Right (promise 4): they refuse to start. Once it is mounted, the job resumes. A store that was deleted can be made anew, under another mount point too.
# With CONTROL=1 the file system is mounted. Needs: libfuse3-dev fuse3 pkg-config.
[ -n "$INSIDE" ] || { unshare -m true || exit 2; INSIDE=1 exec unshare -m bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
finish() { end_all; umount -l "$d/scratch/me" "$d/scratch" 2>/dev/null; rm -rf "$d"; }
read -ra fuse < <(pkg-config --cflags --libs fuse3)
cc -O2 -o "$d/faultyfs" "$here/../review/faultyfs.c" "${fuse[@]}" || nope "libfuse3-dev"
mkdir "$d/shared" "$d/scratch" "$d/home"; store=$d/scratch/me/store; export HOME=$d/home
share() { "$d/faultyfs" "$1" "$2" & within 20 mountpoint -q "$2" || nope "FUSE"; }
share "$d/shared" "$d/scratch"
agent a0 r0 A --nodes 1; up 1
run first a0 10 durable || nope "the first run: $(cat "$d/first")"
stop a0
if [ -z "$CONTROL" ]; then
    umount -l "$d/scratch"
    agent b0 r0 B --nodes 1
    settled() { [ -e "$store/log" ] || grep -q "not mounted" "$d/b0.log"; }
    within 60 settled; cat "$d/b0.log"
    if [ -e "$store/log" ]; then up 1; run second b0; cat "$d/second"; exit 1; fi
    wait "${pid[b0]}" && exit 1
    share "$d/shared" "$d/scratch"
fi
agent c0 r0 C --nodes 1 --restore-wait 1s; up 1
run third c0; cat "$d/third"
[ "$(restored third)" = 10 ] || exit 1
# A container sees only a part of the file system.
stop c0; rm -r "$store"; umount -l "$d/scratch"; mkdir -p "$d/scratch/me"; share "$d/shared/me" "$d/scratch/me"
agent e0 r0 E --nodes 1
within 60 test -e "$store/log" || { cat "$d/e0.log"; exit 1; }

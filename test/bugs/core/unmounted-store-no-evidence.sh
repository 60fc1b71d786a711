#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A job has a durable checkpoint on a file system that /etc/fstab does not list. Its next allocation is on another node, which has
# another home directory, and where that file system is not mounted. The job's user can write in the mount point.
# Wrong: the agent makes a new store there, and the restore answers that there is no checkpoint yet.
# Right (promise 4): the agent refuses to start, or the job resumes.
# With CONTROL=1 the file system is mounted.
[ -n "$INSIDE" ] || { unshare -m true || exit 2; INSIDE=1 exec unshare -m bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
finish() { end_all; umount -l "$d/scratch" 2>/dev/null; rm -rf "$d"; }
mkdir "$d"/{shared,scratch,home-a,home-b}; store=$d/scratch/store
mount --bind "$d/shared" "$d/scratch" || nope "no bind mount"
HOME=$d/home-a agent a0 r0 A --nodes 1; up 1
run first a0 10 durable || nope "the first run: $(cat "$d/first")"
stop a0
[ -n "$CONTROL" ] || umount -l "$d/scratch" || nope "umount"
HOME=$d/home-b agent b0 r0 B --nodes 1 --restore-wait 1s
settled() { [ -e "$store/log" ] || grep -q "not mounted" "$d/b0.log"; }
within 60 settled || nope "the second agent: $(cat "$d/b0.log")"
[ -e "$store/log" ] || exit 0
up 1; run second b0; cat "$d/second"
[ "$(restored second)" = 10 ] || exit 1

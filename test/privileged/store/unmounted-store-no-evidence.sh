#!/bin/bash
# A job has a durable checkpoint on a file system that /etc/fstab does not list. Its next allocation is on another node, which has
# another home directory, and where that file system is not mounted. The job's user can write in the mount point.
# Wrong: the agent makes a new store there, and the restore answers that there is no checkpoint yet.
# Right (promise 4): the agent refuses to start, or the job resumes.
# With CONTROL=1 the file system is mounted.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$T/scratch"'
mkdir "$T"/{shared,scratch,home-a,home-b}; S=$T/scratch/store
mount --bind "$T/shared" "$T/scratch" || no_setup "no bind mount"
HOME=$T/home-a agent a0 r0 A --nodes 1; up 1
play first a0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a0
[ -n "$CONTROL" ] || umount -l "$T/scratch" || no_setup "umount"
HOME=$T/home-b agent b0 r0 B --nodes 1 --restore-wait 3s
settled() { [ -e "$S/log" ] || grep -q "not mounted" "$T/b0.log"; }
within 120 settled || no_setup "the second agent: $(cat "$T/b0.log")"
[ -e "$S/log" ] || exit 0
up 1; play second b0; cat "$T/second"
[ "$(restored second)" = 10 ] || exit 1

#!/bin/bash
# --store is a link to a scratch file system, which the site then removes. The user points the link at a new, empty directory, to start a new job.
# Wrong: the agent refuses it, for a mount that the path no longer leads through.
# Right: it refuses while the link leads to the bare mount point (promise 4), and takes the new store afterwards.
# CONTROL=1: the old file system stays.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount "$T/old"'
mkdir -p "$T/old" "$T/server/campaign" "$T/new"; mount --bind "$T/server" "$T/old" || no_setup "mount"
ln -s old/campaign "$S"
start() { rm -f "$T/n0.log"; agent n0 r0 "$1" --nodes 1; within 120 grep -qs 'agent started\|not mounted' "$T/n0.log"; cat "$T/n0.log"; }
start A; up 1
play first n0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop n0
if [ -z "$CONTROL" ]; then
    umount "$T/old" || no_setup "umount"
    start B; grep -q 'not mounted' "$T/n0.log" || exit 1
fi
ln -sfn new "$S"; new_store
start C; grep -q 'agent started' "$T/n0.log"

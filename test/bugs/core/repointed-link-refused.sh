#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# --store is a link to a scratch file system, which the site then removes. The user points the link at a new, empty directory, to start a new job.
# Wrong: the agent refuses it, for a mount that the path no longer leads through.
# Right: it refuses while the link leads to the bare mount point (promise 4), and makes a new store afterwards.
# CONTROL=1: the old file system stays.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount --propagation private bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
finish() { end_all; umount "$d/old"; rm -rf "$d"; } 2>/dev/null
mkdir -p "$d/old" "$d/server/campaign" "$d/new"; mount --bind "$d/server" "$d/old" || nope "mount"
ln -s old/campaign "$store"
start() { rm -f "$d/n0.log"; agent n0 r0 "$1" --nodes 1; within 30 grep -qs 'agent started\|not mounted' "$d/n0.log"; cat "$d/n0.log"; }
start A; up 1
run first n0 10 durable || nope "the first run: $(cat "$d/first")"
stop n0
if [ -z "$CONTROL" ]; then
    umount "$d/old" || nope "umount"
    start B; grep -q 'not mounted' "$d/n0.log" || exit 1
fi
ln -sfn new "$store"
start C; grep -q 'agent started' "$d/n0.log"

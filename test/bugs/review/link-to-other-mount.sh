#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# --store is a link on the project's file system that leads to a directory on the scratch file system. After a reboot neither is mounted.
# Wrong: the agent makes a new store in the project's bare mount point, and the job starts from the beginning.
# Right (promises.md, 4 and "The store's file system is not mounted at the start"): a node whose disk has served that store refuses to start.
# CONTROL=1: --store names the directory itself.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount --propagation private bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
finish() { end_all; umount "$d/project" "$d/scratch"; rm -rf "$d"; } 2>/dev/null
for fs in project scratch; do mkdir "$d/$fs" "$d/$fs-server"; mount --bind "$d/$fs-server" "$d/$fs" || nope "mount"; done
mkdir "$d/scratch/campaign"; ln -s "$d/scratch/campaign" "$d/project/checkpoints"
store=$d/project/checkpoints; [ -z "$CONTROL" ] || store=$d/scratch/campaign
agent n0 r0 A --nodes 1; up 1
run first n0 10 durable || nope "the first run: $(cat "$d/first")"
stop n0; umount "$d/project" "$d/scratch" || nope "umount"
rm "$d/n0.log"; agent n0 r0 B --nodes 1
within 30 grep -qs 'agent started\|not mounted' "$d/n0.log" || nope "$(cat "$d/n0.log")"
grep 'not mounted' "$d/n0.log" && exit 0
run second n0; cat "$d/second"
[ "$(restored second)" = 0 ] || nope "the second run"
echo "the job had a durable step 10, and starts from the beginning"
exit 1

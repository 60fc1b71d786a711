#!/bin/bash
# --store is a link on the project's file system that leads to a directory on the scratch file system. After a reboot neither is mounted.
# Wrong: the agent makes a new store in the project's bare mount point, and the job starts from the beginning.
# Right (promises.md, 4 and "The store's file system is not mounted at the start"): a node whose disk has served that store refuses to start.
# CONTROL=1: --store names the directory itself.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount "$T/project" "$T/scratch"'
for fs in project scratch; do mkdir "$T/$fs" "$T/$fs-server"; mount --bind "$T/$fs-server" "$T/$fs" || no_setup "mount"; done
mkdir "$T/scratch/campaign"; ln -s "$T/scratch/campaign" "$T/project/checkpoints"
S=$T/project/checkpoints; [ -z "$CONTROL" ] || S=$T/scratch/campaign
agent n0 r0 A --nodes 1; up 1
play first n0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop n0; umount "$T/project" "$T/scratch" || no_setup "umount"
rm "$T/n0.log"; agent n0 r0 B --nodes 1
within 120 grep -qs 'agent started\|not mounted' "$T/n0.log" || no_setup "$(cat "$T/n0.log")"
grep 'not mounted' "$T/n0.log" && exit 0
play second n0; cat "$T/second"
[ "$(restored second)" = 0 ] || no_setup "the second run"
wrong "the job had a durable step 10, and starts from the beginning"

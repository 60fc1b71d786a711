#!/bin/bash
# --store is a link on the shared file system, `current`, that leads to the campaign's directory. After a reboot that file system is not mounted.
# Wrong: the agents make a new store in the bare mount point, and the job starts from the beginning.
# Right (promises.md): a node whose disk has served that store refuses to start.
# With CONTROL=1 --store names the directory itself.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
mkdir $T/fs $T/server; mount --bind $T/server $T/fs || no_setup "mount"
at_exit 'umount $T/fs'
mkdir $T/fs/campaign; ln -s campaign $T/fs/current
S=$T/fs/$([ -n "$CONTROL" ] && echo campaign || echo current)
agent n0 r0 A --nodes 1; up 1
play first n0 10 durable || no_setup "the first run"
stop n0; umount $T/fs || no_setup "umount"
rm $T/n0.log; agent n0 r0 B --nodes 1
within 120 grep -qs 'agent started\|not mounted' $T/n0.log || no_setup "$(cat $T/n0.log)"
cat $T/n0.log
grep -q 'not mounted' $T/n0.log || exit 1

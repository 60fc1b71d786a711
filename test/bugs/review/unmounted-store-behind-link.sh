#!/bin/bash
# --store is a link on the shared file system, `current`, that leads to the campaign's directory. After a reboot that file system is not mounted.
# Wrong: the agents make a new store in the bare mount point, and the job starts from the beginning.
# Right (promises.md): a node whose disk has served that store refuses to start.
# With CONTROL=1 --store names the directory itself.
[ -n "$INSIDE" ] || { INSIDE=1 exec unshare --mount --propagation private bash "$0"; }
. "$(dirname "$0")/../control/lib.sh"
mkdir $d/fs $d/server; mount --bind $d/server $d/fs || nope "mount"
undo() { umount $d/fs 2>/dev/null; }
mkdir $d/fs/campaign; ln -s campaign $d/fs/current
store=$d/fs/$([ -n "$CONTROL" ] && echo campaign || echo current)
agent n0 r0 A --nodes 1; up 1
run first n0 10 durable || nope "the first run"
stop n0; umount $d/fs || nope "umount"
rm $d/n0.log; agent n0 r0 B --nodes 1
within 30 grep -qs 'agent started\|not mounted' $d/n0.log || nope "$(cat $d/n0.log)"
cat $d/n0.log
grep -q 'not mounted' $d/n0.log || exit 1

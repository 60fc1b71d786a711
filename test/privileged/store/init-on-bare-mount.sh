#!/bin/bash
# A job has reached step 9000. Its store's file system, which /etc/fstab lists, is not mounted, and `kedge init` is run on the store's path.
# The job runs on other nodes, and later on the first ones, which still have step 9000.
# Wrong: `init` makes a store in the bare mount point, and the job starts over. Nothing says so, even when it meets the old nodes.
# Right (promise 4): `init` or the agents refuse, or the old nodes tell of the earlier work.
# With CONTROL=1 the file system is mounted.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$T/scratch"'
mkdir shared scratch; S=$T/scratch/me/store
echo "$T/shared $T/scratch none bind 0 0" >fstab
mount --bind fstab /etc/fstab && mount --bind shared scratch || no_setup "no mount"
start() { agent "$1"0 r0 "$2" --nodes 2 --restore-wait 3s; agent "$1"1 r1 "$2" --nodes 2 --restore-wait 3s; }
start a A; up 2
play first "a0 a1" 9000 durable || no_setup "$(cat first)"
stop a0 a1
control || umount scratch
"$K" init "$S" || right "init refuses"
start b B; within 30 are_up 2 || right "the agents refuse"
play second "b0 b1" +10 durable; cat second
[ "$(restored second)" = 0 ] || right "the job did not start over"
stop b0 b1; rm a0.log
start a C; within 30 are_up 2 || right "the old nodes refuse"
play third "a0 a1" +10 durable || right "the run on the old nodes is refused"
op status
holds status "j['summary']['level'] == 'ok'" || right "the status warns"
wrong "the job started over in the bare mount point; on the nodes of step 9000 it resumed from step $(restored third), with the status OK"

#!/bin/bash
# Six nodes in three racks. The store answers "permission denied" for some seconds (an expired ticket, a failed identity
# look-up, a mount point that is bare for a moment). Meanwhile one idle node, the leader, dies. No node with a rank fails.
# Wrong: the other agents take the store's error as final and exit, so the job can save nothing more, even once the store is back.
# Right (faults.md, "When the store is down": with two domains and most nodes, saves and restores go on): they elect a leader, and the job saves.
# With CONTROL=1 the store is just as unusable, but with another error (its directory is missing).
. "$(dirname "$0")/../../lib/lib.sh" agents
chown nobody $T; as=(setpriv --reuid nobody --regid nogroup --clear-groups)
mkdir $T/fs; chown nobody $T/fs; S=$T/fs/store
agent n0 r0 A --nodes 6; up 1
for i in 1 2 3 4 5; do agent n$i r$((i % 3)) A --nodes 6; done; up 6
launch out "n1 n2 n3" 1 durable sleep4 touch$T/ready await$T/down 2 touch$T/saved await$T/go 3
within 120 test -e $T/ready || no_setup "no first checkpoint"
leader=$(ask status "j['leader']"); case $leader in n0|n4|n5) ;; *) no_setup "the leader has a rank";; esac
if [ -z "$CONTROL" ]; then chmod 000 $T/fs; else mv $T/fs $T/away; fi
touch $T/down; within 120 test -e $T/saved || no_setup "no save while the store is down"
stop $leader; sleep 5
if [ -z "$CONTROL" ]; then chmod 755 $T/fs; else mv $T/away $T/fs; fi
sleep 1; gone=0
for n in ${!pid[@]}; do kill -0 ${pid[$n]} 2>/dev/null || { gone=$((gone + 1)); echo "$n: $(tail -1 $T/$n.log)"; }; done
touch $T/go; ended; rc=$?; grep '^rank 0' $T/out
echo "$gone of the 5 healthy agents exited, and the job's next checkpoint was $([ $rc = 0 ] && echo saved || echo not saved)"
[ $gone = 0 ] && [ $rc = 0 ] || exit 1

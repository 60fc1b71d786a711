#!/bin/bash
# Four nodes save step 20; the store has only step 10. A short allocation on one of them follows (to look at the job), and saves nothing.
# Then the job starts on all four again, with --nodes 4 and --restore-wait 30s. Two agents come up 5 s after the other two.
# Wrong: the restore takes step 10 after 2 s, and the run's first save passes step 20 over for good.
# Right (promise 4): it takes step 20, which is whole and in reach long before --restore-wait is over.
# With CONTROL=1 the short allocation is left out.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local a=$1 i; shift; for i; do agent n$i r$((i % 2)) $a --nodes 4 --restore-wait 30s --drain-rate 200KB/s; done; }
export KB=256
start A 0 1 2 3; up 4
play first "n0 n1 n2 n3" 10 durable 20 || no_setup "the first run"
stop n0 n1 n2 n3
if [ -z "$CONTROL" ]; then
    agent n0 r0 B --nodes 1; up 1; sleep 3; op list >/dev/null; stop n0
fi
# The two that come first are those that do not have all of step 20 between them.
start C 0 1; up 2
late() { sleep 5; start C 2 3; }
run=again$RANDOM; job=()
for i in 0 1 2 3; do
    [ $i = 2 ] && { late; within 60 test -S $T/n3.sock; up 4; }
    KEDGE_STORE=$S KEDGE_RUN=$run KEDGE_RANK=$i KEDGE_SIZE=4 KEDGE_SOCKET=$T/n$i.sock $T/rank 25 >>$T/again 2>&1 & job+=($!)
done
ended || no_setup "the last run: $(cat $T/again)"
op list
echo "step 20 was saved, all of its nodes were back within 6 s, and the restore took step $(restored again)"
[ "$(restored again)" = 20 ] || exit 1

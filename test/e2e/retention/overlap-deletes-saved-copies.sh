#!/bin/bash
# 20 nodes save step 20; the store has only step 10. Only 16 nodes keep the commit record. The next allocation has the other four.
# Its run restores step 10, and ends before it saves anything. The third allocation has all 20 nodes again, with their disks.
# Wrong: the second allocation deletes its nodes' copies of step 20, a committed checkpoint that nothing has replaced or passed over.
# Right (promises 4 and 11, "Committed checkpoints are never dropped"): they stay until the job has saved, and the third allocation restores step 20.
# With CONTROL=1 the second allocation has four other nodes.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=128 GOMAXPROCS=2
all=$(seq -f n%02g 0 19 | xargs)
start() { local a=$1 n; shift; for n; do agent $n r$((10#${n:1} % 2)) $a --nodes $# --restore-wait 5s; done; up $#; }
for n in $all; do # the first 16 to join keep the records
    agent $n r$((10#${n:1} % 2)) A --nodes 20 --drain-rate 400KB/s; [ $n = n15 ] && up 16
done; up 20
play first "$all" 10 durable 20 sleep1 || no_setup "the first run"
stop $all
ls $S/checkpoints/*/manifest-*2 >/dev/null 2>&1 && no_setup "step 20 was drained"
second="n16 n17 n18 n19"
find $T/n1[6-9] -name '*.record' | grep -q . && no_setup "one of the four keeps records"
find $T/n1[6-9] -name '*.bundle' >$T/before
[ -z "$CONTROL" ] || second="m16 m17 m18 m19"
start B $second
play second "$second $second $second $second $second" sleep9 || no_setup "the second run"
stop $second
echo "an allocation that saved nothing deleted $(xargs ls <$T/before 2>&1 >/dev/null | wc -l) of the four nodes' $(wc -l <$T/before) copies"
start C $all
play third "$all" || no_setup "the third run: $(cat $T/third)"
op list
echo "step 20 was saved and never passed over, all of its nodes are back with their disks, and the restore took step $(restored third)"
[ "$(restored third)" = 20 ] || exit 1

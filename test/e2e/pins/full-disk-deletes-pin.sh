#!/bin/bash
# 20 nodes save a pin (step 20) that the store does not have yet. The next allocation has four of them, none of which keeps commit records.
# There, one checkpoint is skipped for want of disk. Then all 20 nodes return with their disks.
# Wrong: that skip makes Kedge delete the pin's copies, although the store log names them as pinned. The pin is lost for good.
# Right (promises 7 and 8; "A pin's nodes are away": it is listed as lost until they return): the pin reaches the store.
# With CONTROL=1 the disks have room, so nothing is skipped.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256 GOMAXPROCS=2
all=$(seq -f n%02g 0 19 | xargs) second="n16 n17 n18 n19"
start() { local a=$1 n; shift; for n; do agent $n r$((10#${n:1} % 2)) $a --nodes $# --restore-wait 5s $flags; done; up $#; }
for n in $all; do # the first 16 to join keep the records
    agent $n r$((10#${n:1} % 2)) A --nodes 20 --drain-rate 600KB/s; [ $n = n15 ] && up 16
done; up 20
play first "$all" 10 durable p20 sleep1 || no_setup "the first run"
stop $all
pin=$(saved_id first 20)
ls $S/checkpoints/*/manifest-$pin >/dev/null 2>&1 && no_setup "step 20 was drained"
find $T/n1[6-9] -name '*.record' | grep -q . && no_setup "one of the four keeps records"
flags="--drain-rate 100KB/s --disk $([ -n "$CONTROL" ] && echo 1GiB || echo ${DISK:-12MiB})" start B $second
play second "$second $second $second $second $second" p11 p12 p13 t14 t15 t16 t17 sleep8
grep '^rank 0' $T/second | cut -c1-200
[ -n "$CONTROL" ] || grep -q 'no room in disk' $T/second || no_setup "nothing was skipped for want of disk"
stop $second
start C $all
op drain --wait --timeout 110s; op list
state=$(ask list "[c['state'] for c in j if c['id'] == $pin][0]")
echo "all of the pin's nodes are back with their disks, and it is $state"
[ "$state" = durable ] || exit 1

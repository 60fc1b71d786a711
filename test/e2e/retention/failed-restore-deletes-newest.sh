#!/bin/bash
# 22 nodes save step 20; the store has only step 10. The next allocation has two of them, which keep no commit record. Its agents have
# too small a --memory, so two launches fail to restore, and neither makes a checkpoint call. The third allocation has all the nodes again.
# Wrong: the failed restores count as a want of disk. The leader passes step 20 over in the store log, and deletes the nodes' copies.
# Right (promises 4 and 7: only "a newer checkpoint ... that the job has resumed without" may go, and only for a new one's room): step 20 is restored.
# With CONTROL=1 the second allocation has enough memory, and its launches restore step 10 and exit.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=512 GOMAXPROCS=2
start() { local n; for n in $2; do agent $n r$((${n:1} % 2)) $1 --restore-wait 3s "${@:3}"; done; }
keepers=$(seq -f n%g 10 25 | xargs) others="n26 n27 n28 n29 n30 n31"
start A "$keepers" --drain-rate 600KB/s; up 16 # the first 16 to join keep the records
start A "$others" --drain-rate 600KB/s; up 22
play first "$others" 10 durable 20 || no_setup "the first run: $(cat "$T/first")"
stop "${!pid[@]}"
[ -z "$(find "$S" -name "manifest-$(saved_id first 20)")" ] || no_setup "step 20 has drained"
two=$(for n in $others; do [ -n "$(find "$T/$n" -name "$(saved_id first 20).record")" ] || echo $n; done | head -n 2 | xargs)
[[ $two == *" "* ]] || no_setup "too many nodes keep the record"
memory=256KiB; [ -z "$CONTROL" ] || memory=64MiB
start B "$two" --nodes 2 --memory $memory; up 2
for _ in 1 2; do play second "$two $two $two"; sleep 7; done # copies of an unknown run are dropped after 5 s
grep '^rank 0' "$T/second" | cut -c1-200; op events | grep -o "the job has no room[^\"]*"
stop $two
start C "$keepers $others" --nodes 22; up 22
play third "$others" || no_setup "the third run: $(cat "$T/third")"
op list
echo "step 20 was saved, nothing has been saved since, all of its nodes are back with their disks, and the restore took step $(restored third)"
[ "$(restored third)" = 20 ] || exit 1

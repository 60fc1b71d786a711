#!/bin/bash
# Racks of nine nodes and one, whose disk cannot hold all of the copies, so the job saves through the store. The store goes down, a few calls
# are skipped, and the job crashes. No node is lost.
# Wrong: the outage has the leader try two domains again. The small rack refuses, and the nodes give up their copies of all checkpoints, the newest
#   too, since "the store has" them. Nothing is saved in their place, and the relaunch cannot restore.
# Right (faults.md, "When the store is down": restores go on): the job resumes from the nodes' copies of its last checkpoint.
# CONTROL=1 makes no call during the outage.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048 GOMAXPROCS=2 TRY=20
big="a0 a1 a2 a3 a4 a5 a6 a7 a8"
for n in $big b0; do agent "$n" "${n:0:1}" A --nodes 10 --disk 17MiB --attempt-deadline 5s --restore-wait 3s; done; up 10
calls="t21 sleep1 t22 sleep1 t23"; [ -z "$CONTROL" ] || calls=sleep3
launch first "$big" t1 sleep1 t2 sleep1 t3 sleep1 r4 10 durable "touch$T/1" "await$T/down" $calls "touch$T/2" sleep600
within 120 test -e "$T/1" || no_setup "the first saves: $(cat "$T/first")"
op events | grep -q "saved through the store" || no_setup "the small rack has room"
mv "$S" "$S.away"; sleep "${NOTICE:-12}"; touch "$T/down"
within 120 test -e "$T/2" || no_setup "the calls: $(cat "$T/first")"
sleep 1; crash
grep '^rank 0' "$T/first" | cut -c1-200
echo "copies on the nodes: $(find "$T"/[ab]? -name '*.bundle' | wc -l)"
launch second "$big"; within 20 said second "\(restored\|failed\)"; grep '^rank 0' "$T/second"
[ -n "$(restored second)" ] || wrong "the job cannot resume, though no node was lost"

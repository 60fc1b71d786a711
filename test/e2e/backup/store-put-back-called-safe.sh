#!/bin/bash
# While the agents run, the store is put back from a backup that was made at step 10. The job has since pinned step 20, and made step 30 durable. The nodes still have both.
# Wrong: the leader does not notice that its own log entries are gone. Status and the metrics say that nothing is at risk if every node dies, and
# `drain --wait` says that the store holds step 30, and writes nothing. The next allocation, on other nodes, does not get step 30.
# Right (promises 2 and 13): drain them again, or fail, and say in the status that the store is not sound.
# CONTROL=1 leaves the store alone.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1 2; do agent n$i r$i A --nodes 3; done; up 3
play first n0 10 durable || no_setup "the first run"
sleep 1; cp -a $S $T/backup 2>/dev/null
play second n0 p20 durable 30 durable || no_setup "the second run"
sleep 1
[ -n "$CONTROL" ] || { mv $S $T/gone; mv $T/backup $S; }
$K dashboard --store $S --token-file $T/token >$T/dashboard 2>&1 &
sleep 15; op status | head -3
python3 - "$(grep -om1 'http://[0-9.:]*' $T/dashboard)" "$(cat $T/token)" <<'END' | grep -E '^kedge_(health.*ok|work_at_risk|store_up|pins_stranded|checkpoint_step)'
import sys, urllib.request as r
print(r.build_opener(r.ProxyHandler({})).open(r.Request(sys.argv[1] + "/metrics", headers={"Authorization": "Bearer " + sys.argv[2]})).read().decode())
END
timeout 110 $K drain --wait --timeout 20s --store $S >$T/drain 2>&1; rc=$?; cat $T/drain
if [ $rc != 0 ]; then
    op status --timeout 5s >$T/status 2>&1; head -3 $T/status
    echo "drain --wait exited with $rc, and status begins with '$(awk 'NR == 1 { print $1 }' $T/status)'"
    [ -z "$CONTROL" -a $rc -lt 124 ] && ! grep -qs '^panic' $T/drain $T/status $T/n?.log && ! grep -q '^OK' $T/status && grep -qi store $T/status; exit
fi
stop n0 n1 n2
for i in 0 1 2; do agent m$i r$i B --nodes 3; done
within 20 are_up 3 || { op recover --timeout 15s; within 15 are_up 3; }
play third m0; cut -c1-250 $T/third
echo "drain --wait called step 30 durable; the next allocation restored step '$(restored third)'"
[ "$(restored third)" = 30 ] || exit 1

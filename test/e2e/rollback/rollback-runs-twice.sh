#!/bin/bash
# `kedge rollback --step 10 --pin-newer` is given ONCE, while the store is slow. It takes effect at once, but the command goes on waiting.
# The job is launched again, restores step 10, and saves step 15, which becomes durable. Then the leader, an idle node, dies.
# Wrong: the waiting command sends the rollback again to the next leader. The new run is ended, and the next restore takes step 10,
# behind the durable step 15.
# Right (promise 4, and "Going back"): one command goes back once, so the next restore takes step 15.
# With CONTROL=1 the leader does not die.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
flags="--nodes 6 --drain-rate 400KB/s"
agent n0 r0 A $flags; up 1
for i in 1 2 3 4 5; do agent n$i r$((i % 3)) A $flags; done; up 6
play first "n1 n2" 10 durable 20 || no_setup "the first run"
op rollback --step 10 --pin-newer >$T/rollback 2>&1 & command=$!
within 120 eval '[ "$(ask list "sum(c[\"step\"] == 10 for c in j)")" = 2 ]' || no_setup "no rollback"
play second "n1 n2" 15 durable || no_setup "the second run"
[ "$(restored second)" = 10 ] || no_setup "the rollback did not hold"
grep '^rank 0' $T/second
kill -0 $command 2>/dev/null && echo "the rollback command is still waiting"
leader=$(ask status "j['leader']")
[ -n "$CONTROL" ] || stop $leader
sleep 12
play third "$(for n in n1 n2 n4; do [ $n = $leader ] || echo $n; done | head -2 | xargs)" || no_setup "the third run"
cat $T/rollback; op list
echo "step 15 was reported durable after the rollback, and the next restore took step $(restored third)"
[ "$(restored third)" = 15 ] || exit 1

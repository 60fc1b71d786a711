#!/bin/bash
# Job A runs. The user takes it for ended, moves its store away, and starts a new experiment, B, at the same path, on other nodes.
# B starts from nothing, and makes its steps 1 and 2 durable. A's leader never notices that the store is another one, with other credentials:
# it writes its next log entries there, which have higher numbers than B's.
# Wrong: B's next allocation is given A's checkpoint, or B's store no longer lists B's durable checkpoint.
# Right (promises 3, 4 and 9): A stops writing to a store that is not its own, and B resumes from its step 2.
# CONTROL=1 ends A before its store is moved.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1 2; do agent a$i r$i A --nodes 3; done; up 3
# The pause lets the lead settle on an idle node: at a change of leader, agents do look at the store.
launch old a0 $(for s in $(seq 9001 9020); do echo $s durable; done) sleep8 touch$T/ready await$T/go t9021 sleep1 t9022 sleep1 t9023 sleep1; old=("${job[@]}")
within 120 test -e $T/ready || no_setup "job A"
[ -z "$CONTROL" ] || stop a0 a1 a2
mv $S $S.old; sleep 1; new_store
for i in 0 1 2; do agent b$i r$i B --nodes 3; done
within 120 are_up 3 && play new b0 1 durable 2 durable || { tail -qn1 $T/b?.log $T/new | cut -c1-250; wrong "B could not run on its new store"; }
cat $T/new; [ "$(restored new)" = 0 ] || no_setup "B did not start from nothing"
stop b0 b1 b2
touch $T/go; job=("${old[@]}"); [ -n "$CONTROL" ] || ended; tail -3 $T/old
[ -n "$CONTROL" ] || stop a0 a1 a2
ls $S/checkpoints
for i in 0 1 2; do agent c$i r$i C --nodes 3; done
within 120 are_up 3 && play again c0 || tail -qn1 $T/c0.log $T/again | cut -c1-300
op list --timeout 5s
echo "B made its step 2 durable, and its next allocation restored step '$(restored again 2>/dev/null)'"
[ "$(restored again 2>/dev/null)" = 2 ] || exit 1

#!/bin/bash
# One node, so one domain. Its agent is killed just after a drain has written its manifest, before the store log lists it (the store is slow, by strace).
# The user goes back to the last durable checkpoint with `kedge rollback`, on the store alone, and starts the job again.
# Wrong: that allocation never saves a checkpoint. Each waits for the passed-over drain, which nothing will finish.
# Right (promise 1, "If all nodes are in one domain, a checkpoint is saved once it is durable"): the job saves.
# With CONTROL=1 the agent is killed a moment later, when the log has the entry.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 A --nodes 1; up 1
launch first n0 10 touch$T/ready await$T/go 20
within 120 test -e $T/ready || no_setup "no first checkpoint"
strace -f -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_enter=150ms -p ${pid[n0]} 2>/dev/null &
await is_traced ${pid[n0]}; touch $T/go
within 120 eval 'ls $S/checkpoints/*/manifest-$(($(saved_id first 10) + 1)) >/dev/null 2>&1' || no_setup "no manifest"
[ -z "$CONTROL" ] || ended
stop n0; ended
op rollback --step 10 || no_setup "rollback"
agent n0 r0 B --nodes 1 --attempt-deadline 10s; up 1
WAIT=25 play second n0 t15 t16 t17
cut -c1-250 $T/second; op list; op status | head -3
saves=$(grep -c '^rank 0 saved' $T/second)
echo "$saves of the next allocation's 3 checkpoints were saved, with a healthy and idle store"
[ $saves = 3 ] || exit 1

#!/bin/bash
# A program with a protected output is started without `kedge run`, on agents that are there already. Its node freezes, and it is started again
# on another. The node thaws, and the old rank appends its steps. Wrong: they are among the new run's.
# Right: each step once. With CONTROL=1 the node never thaws.
. "$(dirname "$0")/../../lib/lib.sh" local
build paused-appender.c
cluster up --nodes 4 --racks 4
KEDGE_NODES=node0 on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=first ./model 12 first >old 2>&1 &
await grep -qx 12 history
cluster freeze node0
KEDGE_NODES=node1 on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=second ./model 17 second >new 2>&1 & job=$!
await grep -qx 17 history
if ! control; then
  touch first
  cluster thaw node0
  await test -e first.written
fi
touch second
wait $job || no_setup "the second run failed: $(cat new)"
[ "$(xargs < history)" = "$(seq 20 | xargs)" ] && right "each of the 20 steps is there once"
wrong "the run succeeded, and the output has steps $(xargs < history)"

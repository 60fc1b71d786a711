#!/bin/bash
# All agents are paused for 3 s, and one of them wakes 10 s after the others. The operator runs `kedge verify` in between. Nothing is damaged.
# Wrong: it exits with 7, which means damage or loss, for copies that it merely could not read. A second verify gives 0.
# Right: it waits for the node, or gives another status, such as 8.
# With CONTROL=1 all wake together.
. "$(dirname "$0")/../../lib/lib.sh" agents
nodes="n0 n1 n2 n3"
for n in $nodes; do agent "$n" "r$n" A --nodes 4; done; up 4
play first "$nodes" 10 20 durable || no_setup "$(cat first)"
leader=$(op status | sed -n '1s/.*leader //p') late=n$(((${leader#n} + 1) % 4))
kill -STOP "${pid[@]}"; sleep 3
for n in $nodes; do [ "$n" = "$late" ] && ! control || kill -CONT "${pid[$n]}"; done
! control || up 4
op verify --timeout 60s >said 2>&1 & verify=$!
sleep 10; kill -CONT "${pid[$late]}"
wait $verify; status=$?; cat said
up 4; op verify || no_setup "the second verify fails too"
[ $status != 7 ] || wrong "verify gave 7 for a sound job: $(head -n 1 said)"
right "verify gave $status"

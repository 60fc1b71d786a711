#!/bin/bash
# A job with --sizes and one spare evicts a slow node, which becomes its spare. Later another node kills its rank at every launch.
# Wrong: the job neither shrinks nor uses the slow node. It is launched 30 times on the bad node, and gives up with 70.
# Right (fewer-nodes.md: it "also shrinks to get rid of a bad node"; bad-nodes.md): it goes on. With CONTROL=1 there is no spare, and so no slow one.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" followed
build ailing.c
cluster up --nodes 4 --spares $(control && echo 0 || echo 1)
control || touch slow.node2
timeout -k 10 400 "$K" run --dir "$T/k" --sizes 4,3 -- ./model >log 2>&1 & job=$!
await said 'saved step'
has_saved() { tac log | sed '/ launch [0-9]*: /q' | grep -q 'saved step'; }
control || { await said 'evicting node2: it takes'; await said ' launch 2: '; await has_saved; }
before=$(launches)
touch crash.node1
goes_on() { [ "$(launches)" -gt "$before" ] && [[ $(last_nodes) != *node1* ]] && has_saved; }
is_stuck() { (($(launches) > before + 5)) && [[ $(last_nodes) = *node1* ]]; }
is_settled() { goes_on || is_stuck || ! kill -0 $job 2>/dev/null; }
within 300 is_settled
! is_stuck || wrong "the job is launched on the bad node again and again: $(story)"
touch finish; wait $job; status=$?
story
[ $status = 0 ] || wrong "status $status, after $(($(launches) - before)) more launches on the bad node"
right "the job went on without the bad node"

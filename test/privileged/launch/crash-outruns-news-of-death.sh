#!/bin/bash
# A node falls silent, and a rank on another one crashes at once for want of its peer. The job has --no-retry for that status.
# Wrong: the leader has yet to miss the node, so the crash counts as the program's own, and the job is given up with 70.
# Right: a spare takes the node's place, and the job finishes. CONTROL=1 leaves out the crash.
# Needs: gcc.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build_rank
cat >model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || [ ! -e frozen ] || exec ../rank +1
../rank +1 "touchsaved$KEDGE_RANK" awaitnever &
until [ -e go ]; do sleep 0.05; done
[ "$KEDGE_AGENT_DOMAIN" = "rack-$(cat victim)" ] && wait
touch frozen
echo FROZEN >"$G/$(cat victim)/freezer.state"
[ -z "$CONTROL" ] || wait
exit 139
M
run --no-retry 139 -- sh model.sh >log 2>&1 & job=$!
await test -e saved0 -a -e saved1
# The leader's own silence is noticed at once.
leader() { ask status "j['leader']" >leader; }
await leader
sed -n 's/.* launch [0-9]*: 2 ranks on //p' log | tail -n 1 | tr -s ', ' '\n' | grep -vxFf leader | head -n 1 >victim
[ -s victim ] || no_setup "no node to freeze"
touch go
wait $job; status=$?
grep '^kedge' log | cut -c1-200
[ $status = 0 ] || wrong "status $status after the death of one node, with two spares"
right "the job finished on a spare"

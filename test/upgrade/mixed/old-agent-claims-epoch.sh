#!/bin/bash
# OLD is release 0.4. Today's diskless agents stand still for a while, and a stray agent of 0.4 starts in their allocation.
# Right: the stray one refuses the store and claims no epoch, and they keep their memory and go on. CONTROL=1 has no stray agent.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1 2; do agent n$n d$n one --nodes 3 --diskless; done
up 3
play first "n0 n1 n2" 1 2 || no_setup "$(cat first)"
kill -STOP "${pid[n0]}" "${pid[n1]}" "${pid[n2]}"
if ! control; then
  K=$OLD/bin/kedge agent stray d3 one --nodes 3 --diskless
  within 120 grep 'use the release of Kedge that wrote it' stray.log || wrong "the stray agent was not refused: $(cat stray.log)"
fi
kill -CONT "${pid[n0]}" "${pid[n1]}" "${pid[n2]}"
within 120 are_up 3 || wrong "the agents did not take the job back: $(cat ./*.log)"
play second "n0 n1 n2" 3 durable && [ "$(restored second)" = 2 ] || wrong "the job does not go on: $(cat second)"
! grep -s 'joining epoch' stray.log || wrong "the stray agent has claimed or joined an epoch"

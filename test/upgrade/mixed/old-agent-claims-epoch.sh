#!/bin/bash
# OLD is release 0.4. Today's diskless agents stand still for a while, and a stray agent of 0.4 starts an epoch in their allocation.
# Right: they keep their memory and take the job back, and the stray one is refused. CONTROL=1 has no stray agent.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1 2; do agent n$n d$n one --nodes 3 --diskless; done
up 3
play first "n0 n1 n2" 1 2 || no_setup "$(cat first)"
kill -STOP "${pid[n0]}" "${pid[n1]}" "${pid[n2]}"
if ! control; then
  K=$OLD/bin/kedge agent stray d3 one --nodes 3 --diskless
  within 120 grep -q 'claimed.*true' stray.log || no_setup "$(cat stray.log)"
fi
kill -CONT "${pid[n0]}" "${pid[n1]}" "${pid[n2]}"
control || within 120 grep 'another release' stray.log || wrong "the stray agent was not refused: $(cat ./*.log)"
within 120 are_up 3 || wrong "the agents did not take the job back: $(cat ./*.log)"
play second "n0 n1 n2" 3 durable && [ "$(restored second)" = 2 ] || wrong "the job does not go on: $(cat second)"

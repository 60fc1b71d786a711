#!/bin/bash
# A Python model swaps back by the step's parity, but overlooks the swap of its Euler start, so a new launch gets its arrays exchanged.
# Its checkpoint comes before the step's swap. A guard that accepts the names of either now or the step's end accepts any parity.
# Right (P3a, C22): a refusal, as before, or the same result. With CONTROL=1 there is no Euler start.
. "$(dirname "$0")/../../lib/lib.sh" local
start=euler; control && start=plain
cluster up --nodes 2 --racks 2
for run in first restored; do
  on /usr/bin/python3 "$HERE/python-swap-back-wrong-parity.py" $start >$run 2>&1 && continue
  grep -q 'traded names' $run && ! control && right "refused"
  no_setup "$(cat $run)"
done
cat first restored
cmp -s first restored && right "both runs agree"
wrong "every call succeeded, and the arrays came back exchanged"

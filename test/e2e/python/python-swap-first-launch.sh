#!/bin/bash
# A Python model swaps `u` and `v`. It protects them after a first restore, and restores again only if that found a checkpoint.
# Or it swaps once more if a probe finds nothing, and then calls restore, or protects another array. The guard misses the swap, and a relaunch gets the arrays exchanged.
# Right (promise 3): a refusal, or the same result. With CONTROL=1 the model copies in place of swapping.
. "$(dirname "$0")/../../lib/lib.sh" local
update=swap; control && update=copy
cluster up --nodes 2 --racks 2
exchanged=
for way in two-restores restore protect; do
  on kedge reset --yes >/dev/null || no_setup "cannot reset"
  for run in first restored; do
    on /usr/bin/python3 "$HERE/python-swap-first-launch.py" $way $update >$run 2>&1 && continue
    grep -q 'traded names' $run && ! control && [ $run = first ] && continue 2
    no_setup "$(cat $run)"
  done
  cmp -s first restored || exchanged+=" $way"
done
[ -z "$exchanged" ] || wrong "every call succeeded, and the arrays came back exchanged:$exchanged"
right "no relaunch got its arrays exchanged"

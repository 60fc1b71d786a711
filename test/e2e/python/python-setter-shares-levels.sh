#!/bin/bash
# A Python model protects `lambda: levels[now]` with a setter that keeps its array, and then `now`. After an odd step the restore calls the first setter twice,
# with one and the same array, although it promises a new one. Both time levels are then one array, and the next step reads what it has just written.
# Right (P3a, C22): the restored run goes on as the first did. With CONTROL=1 the checkpoint is of an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
steps=7; control && steps=8
cluster up --nodes 2 --racks 2
for run in first restored; do
  on /usr/bin/python3 "$HERE/python-setter-shares-levels.py" $steps >$run 2>&1 || no_setup "$(cat $run)"
done
cat first restored
cmp -s first restored && right "both runs agree"
wrong "the restore succeeded, and the next step gave other values"

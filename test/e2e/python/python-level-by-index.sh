#!/bin/bash
# A Python model saves `model.levels[model.now]` and the index `now` after an odd step, so a new launch begins with the other level.
# Right (promise 3): the level that the saved index names gets the values. With CONTROL=1 the checkpoint is of an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
steps=7; control && steps=8
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-level-by-index.py" $steps >log 2>&1; cat log; }
model
grep -q ^durable log || no_setup "the program failed"
model
grep -q "^restored step $steps, at which u is $steps" log && right "the values came back"
grep -q ^restored log || no_setup "the restore failed"
wrong "the restore succeeded, and the protected array does not have its saved values"

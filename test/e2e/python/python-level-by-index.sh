#!/bin/bash
# A Python model protects `lambda: model.levels[model.now]`, and the index `now` with a setter, both as the manual shows.
# A restore asks the function before it calls the setter, and never again. So after an odd step it fills the other level, and succeeds,
# and the array that the function then returns still holds the initial state.
# Right (P3a, C22): the saved values, or a refusal. With CONTROL=1 the checkpoint is of an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
steps=7; control && steps=8
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-level-by-index.py" $steps >log 2>&1; cat log; }
model
grep -q ^durable log || no_setup "the program failed"
model
grep -q "^restored step $steps, at which u is $steps" log && right "the values came back"
grep -q ^refused log && ! control && right "refused"
grep -q ^restored log || no_setup "the restore failed"
wrong "the restore succeeded, and the protected array does not have its saved values"

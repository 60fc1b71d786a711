#!/bin/bash
# A Python model swaps its protected `model.u` with the unprotected `solver.scratch`, and keeps five lists of 1,001 diagnostics.
# Since 23567487 only what holds a protected array is a lead, so the lists use the search up before it reaches the solver. The checkpoint becomes durable, and has the step before.
# Right (P3a, C22): a refusal, as before, or the right values. With CONTROL=1 it keeps one list.
. "$(dirname "$0")/../../lib/lib.sh" local
lists=5; control && lists=1
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-scratch-behind-lists.py" $lists >log 2>&1; cat log; }
model
grep -q '^refused.*traded names' log && right "refused"
grep -q ^durable log || no_setup "the program failed"
model
grep -q '^restored step 1001, at which u is 1001' log && right "the values came back"
grep -q ^restored log || no_setup "the restore failed"
wrong "every call succeeded, and the field came back a step old"

#!/bin/bash
# A Python model swaps `model.u, model.v`, which the manual says that Kedge refuses up to three levels down. It also keeps five lists of 1,001 diagnostics.
# Their plain numbers use up the search's 5,000 looks before it reaches the model. The checkpoint becomes durable, and the restore gives u the step before.
# Right (P3a, C22): a refusal, or the right values. With CONTROL=1 it keeps one list.
. "$(dirname "$0")/../../lib/lib.sh" local
lists=5; control && lists=1
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-swap-behind-lists.py" $lists >log 2>&1; cat log; }
model
grep -q '^refused.*traded names' log && right "refused"
grep -q ^durable log || no_setup "the program failed"
model
grep -q '^restored step 1001, at which u is 1001' log && right "the values came back"
grep -q ^restored log || no_setup "the restore failed"
wrong "every call succeeded, and the time levels came back exchanged"

#!/bin/bash
# A Python model finds two time levels by a restored index. One has a setter that fills in place, and the other has only a function.
# The setter's second call writes over the array in which the other level was restored, before that is moved. Both levels come back with one's values, and no call fails.
# Right (P3a, C22: "A function may depend on restored values"): the saved values, or an error. With CONTROL=1 both levels have setters.
. "$(dirname "$0")/../../lib/lib.sh" local
setters=one; control && setters=both
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-setter-fills-other-level.py" $setters; }
model >first 2>&1 || no_setup "$(cat first)"
model >restored 2>&1 || { grep -q 'kedge.*Error' restored && right "refused"; no_setup "$(cat restored)"; }
cmp -s first restored && right "$(cat restored)"
wrong "saved $(cat first), and restored $(cat restored)"

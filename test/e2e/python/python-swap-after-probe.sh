#!/bin/bash
# A Python model calls restore only if probe has found a checkpoint, and swaps two protected arrays with `u, v = v, u`, which the manual says is refused.
# Kedge notes the arrays' names only in restore, so in the first launch it sees no trade. The checkpoint becomes durable, and the restore exchanges the levels.
# Right (P3a, C22): a refusal, or the right values. With CONTROL=1 the model always calls restore.
. "$(dirname "$0")/../../lib/lib.sh" local
how=probe; control && how=restore
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-swap-after-probe.py" $how >log 2>&1; cat log; }
model
grep -q '^refused.*traded names' log && right "refused"
grep -q ^durable log || no_setup "the program failed"
model
grep -q '^restored step 7, at which u is 7' log && right "the values came back"
grep -q ^restored log || no_setup "the restore failed"
wrong "every call succeeded, and the time levels came back exchanged"

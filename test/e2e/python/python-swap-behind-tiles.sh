#!/bin/bash
# A Python model has 256 ocean tiles of 30 arrays each, an ice tile that swaps two protected arrays, and five lists of diagnostics.
# Since 23567487 the leads have a budget of 4 arrays each, plus 5,000. The ocean uses it up, and the swap is not seen. The checkpoint becomes durable, and comes back exchanged.
# Right (P3a, C22): a refusal, as before, or the right values. With CONTROL=1 there are 16 tiles.
. "$(dirname "$0")/../../lib/lib.sh" local
tiles=256; control && tiles=16
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-swap-behind-tiles.py" $tiles >log 2>&1; cat log; }
model
grep -q '^refused.*traded names' log && right "refused"
grep -q ^durable log || no_setup "the program failed"
model
grep -q '^restored step 1001, at which u is 1001' log && right "the values came back"
grep -q ^restored log || no_setup "the restore failed"
wrong "every call succeeded, and the time levels came back exchanged"

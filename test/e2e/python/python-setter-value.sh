#!/bin/bash
# Two values that an array would change: bytes that end in zeros, and a list of 64-bit integers, for which NumPy picks float64.
# Right (promise 3): both come back exactly. CONTROL=1 uses bytes that do not end in zero, and integers under 2**63.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-setter-value.py" "$1" ${CONTROL:+control} >log 2>&1; }
model save || no_setup "$(cat log)"
model load && grep -qx equal log && right "each value came back exactly"
wrong "$(tail -1 log)"

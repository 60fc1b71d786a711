#!/bin/bash
# A Python model swaps the names of two arrays at each step, and loads into them in place after an odd step.
# Right (promise 3): nothing is refused, and it ends with the exact result. CONTROL=1 moves no name.
. "$(dirname "$0")/../../lib/lib.sh" local
how=swap; control && how=plain
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 "$HERE/python-aliases.py" $how >log 2>&1 || break; done
grep -q '^result 55 89$' log && right "$(cat log)"
grep -q 'InvalidError\|^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log)"

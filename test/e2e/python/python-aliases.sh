#!/bin/bash
# A Python model has two arrays, and at each step picks by parity which of them is "old" and which is "new".
# Right (promise 3): the model resumes and ends with the exact result. CONTROL=1 moves no name.
. "$(dirname "$0")/../../lib/lib.sh" local
how=aliases; control && how=plain
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 "$HERE/python-aliases.py" $how >log 2>&1 || break; done
grep -q '^result 55 89$' log && right "$(cat log)"
grep -q 'InvalidError\|^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log)"

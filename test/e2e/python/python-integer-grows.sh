#!/bin/bash
# A Python model saves the state of its 64-bit random generator, a plain integer. The seed fits a signed type, and the saved value does not.
# Right (promise 3): the value comes back. With CONTROL=1 the generator has 63 bits.
. "$(dirname "$0")/../../lib/lib.sh" local
bits=64; control && bits=63
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-integer-grows.py" $bits >log 2>&1; tail -1 log; }
model
saved=$(sed -n 's/^durable //p' log)
[ -n "$saved" ] || no_setup "the program failed"
model
grep -qx "restored $saved" log && right "the value came back"
grep -q MismatchError log || no_setup "the restore failed otherwise"
wrong "the program cannot restore its own durable checkpoint"

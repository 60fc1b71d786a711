#!/bin/bash
# A Python model protects the state of its 64-bit random generator, a plain integer, with a setter, as the manual says for a number.
# Kedge takes the region's type from the value: i8 for the seed, and u8 whenever the top bit is set. Such a checkpoint becomes durable,
# but every launch fails to restore it, since it compares that type with the seed's. A string or bytes whose length changes fares the same.
# Right (C22, B1): the setter gets the saved value, or the checkpoint is refused. With CONTROL=1 the generator has 63 bits.
. "$(dirname "$0")/../../lib/lib.sh" local
bits=64; control && bits=63
cluster up --nodes 2 --racks 2
model() { on /usr/bin/python3 "$HERE/python-integer-grows.py" $bits >log 2>&1; tail -1 log; }
model
grep -q InvalidError log && ! control && right "refused"
saved=$(sed -n 's/^durable //p' log)
[ -n "$saved" ] || no_setup "the program failed"
model
grep -qx "restored $saved" log && right "the value came back"
grep -q MismatchError log || no_setup "the restore failed otherwise"
wrong "the program cannot restore its own durable checkpoint"

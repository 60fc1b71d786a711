#!/bin/bash
# A Python model keeps a table of 400 MB in Fortran's order, and saves it without its halo as the same on every rank.
# Wrong: all ranks must store it in one order, so the call transposes it, once for its sum and once for its copy.
# Right (promise 6): the pause is a copy and a read, and so as long as that of a table in C's order. With CONTROL=1 both are in C's order.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys, time
import kedge, numpy


def seconds(work):
    start = time.thread_time()
    work()
    return time.thread_time() - start


tables = [numpy.ones((1442, 1082, 64), "f4", order=order) for order in (sys.argv[1], "C")]
pauses = [], []
with kedge.Client() as k:
    for step in range(1, 9):
        view = kedge.Same(tables[step % 2][1:-1, 1:-1])
        pauses[step % 2].append(seconds(lambda: k.save(step, {"u": view}, required=True)))
        k.wait()
print(f"the shortest pause took {min(pauses[0]):.2f} s, and {min(pauses[1]):.2f} s in C's order")
sys.exit(min(pauses[0]) > 1.3 * min(pauses[1]))
END
cluster up --nodes 2 --racks 2
order=F; control && order=C
on python3 model.py $order >log 2>&1 && right "$(cat log)"
grep -q '^the shortest' log || no_setup "$(cat log)"
wrong "$(cat log)"

#!/bin/bash
# A Python model keeps a field of 800 MB in Fortran's order, as f2py wants, and saves it without its halo: u[1:-1, 1:-1].
# Wrong: a view that is not dense is always stored in C's order, so the call transposes it one element at a time. Every pause takes over ten copies.
# Right (promise 6): the shortest of four pauses is at most one copy of the whole array, and 0.5 s. With CONTROL=1 the array is in C's order.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys, time
import kedge, numpy


def seconds(work):
    """The thread's own time, which a busy machine does not stretch."""
    start = time.thread_time()
    result = work()
    return time.thread_time() - start, result


u = numpy.ones((1442, 1082, 128), "f4", order=sys.argv[1])
other = numpy.ones_like(u)
copy = max(seconds(lambda: numpy.copyto(other, u))[0] for _ in range(3))
del other
pauses = []
with kedge.Client() as k:
    for step in range(1, 30):
        pause, taken = seconds(lambda: k.save(step, {"u": u[1:-1, 1:-1]}))
        if taken:
            k.wait()
            pauses.append(pause)
        if len(pauses) == 4:
            break
print(f"the shortest pause took {min(pauses):.2f} s, and a copy {copy:.2f} s")
sys.exit(min(pauses) > copy + 0.5)
END
cluster up --nodes 2 --racks 2
order=F; control && order=C
on python3 model.py $order >log 2>&1 && right "$(cat log)"
grep -q '^the shortest' log || no_setup "$(cat log)"
wrong "$(cat log)"

#!/bin/bash
# Two ranks have the same times in extended precision. On x86, six bytes of each are padding, which holds whatever was in that memory.
# Wrong: the ranks are compared with their padding, so every save is refused.
# Right: equal values are saved, and unequal ones are refused. With CONTROL=1 the padding is equal too.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge, numpy
rank = int(os.environ["KEDGE_RANK"])
state = {"t": numpy.arange(1500, dtype="g"), "z": numpy.ones(3, "G")}
state["t"][-1] += rank * int(sys.argv[1])
for array in state.values():
    if numpy.finfo("g").nmant == 63:
        array.view("u1").reshape(-1, 16)[:, 10:] = 0 if os.getenv("CONTROL") else rank
with kedge.Client("model") as k:
    with k.load() as saved:
        assert not saved or dict(saved)["t"][7] == 7
    k.save(1 + int(sys.argv[1]), {name: kedge.Same(array) for name, array in state.items()}, required=True)
    k.wait()
PY
run --ranks 2 --max-failures 1 -- python3 ../model.py 0 >../log 2>&1 || wrong "$(tail -n 3 ../log)"
run --ranks 2 --max-failures 1 -- python3 ../model.py 1 >../log 2>&1 && wrong "unequal values were saved"
grep -m 1 '"t".*same' ../log || wrong "$(tail ../log)"

#!/bin/bash
# A program keeps the library of 0.5.0, as a static one does, and runs on this release's agents. OLD is release 0.5.
# It has a block, a value that is the same on every rank, and an output. It is killed once, and then resumes on another number of ranks.
# Right: it ends with the exact result.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge, numpy
rank, size = int(os.environ["KEDGE_RANK"]), int(os.environ["KEDGE_SIZE"])
cells = numpy.arange(12).reshape(size, -1)[rank]
u, step = cells * 0, 0
block = kedge.Block(u, (12,), (int(cells[0]),))
with kedge.Client("model") as k:
    path = k.output_path("rows") if rank == 0 else os.devnull
    with k.load() as saved:
        if saved:
            step = saved["step"]
            saved.into("u", block)
    with open(path, "a") as rows:
        while step < int(sys.argv[1]):
            step += 1
            u += cells
            print(step, file=rows, flush=True)
            if step == 3 and os.environ["KEDGE_LAUNCH"] == "1":
                os._exit(1)
            k.save(step, {"u": block, "step": kedge.Same(step)}, required=True)
            k.wait()
assert (u == step * cells).all()
PY
old=(env "PYTHONPATH=$OLD/share/kedge/python" "KEDGE_LIBRARY=$OLD/lib/libkedge.so" python3 ../model.py)
run --ranks 2 -- "${old[@]}" 4 >../log 2>&1 && run --ranks 3 -- "${old[@]}" 6 >>../log 2>&1 || wrong "$(cat ../log)"
[ "$(xargs <rows)" = "1 2 3 4 5 6" ] || wrong "the rows are $(xargs <rows)"

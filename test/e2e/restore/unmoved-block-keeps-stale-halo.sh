#!/bin/bash
# A model saves 6 cells in two blocks, whose halos are stale. It resumes with the second block split in two. The first block lies where it did.
# Wrong: layout_changed is true, and the moved blocks' halos get their neighbours' cells. The first block gets its own stale halo back.
# Right (promise 3: "each cell that a saved block had gets that block's bytes, and so do halo cells"). With CONTROL=1 the first block changes too.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge, numpy as np
edges = list(map(int, sys.argv[1:]))
blocks = {f"u{i}": kedge.Block(np.array([-1, *range(a, b), -1]), 6, a, halo=1, array="u") for i, (a, b) in enumerate(zip(edges, edges[1:]))}
with kedge.Client("ocean") as k:
    with k.load() as saved:
        for name in blocks if saved else ():
            saved.into(name, blocks[name])
    with open("halos", "w") as halos:
        print(k.layout_changed(), *[b.data[-1] for b in blocks.values()][:-1], file=halos)
    k.save(len(edges), blocks, required=True)
PY
run --ranks 1 -- python3 ../model.py 0 2 6 || no_setup "the first run"
first=2; ! control || first=3
run --ranks 1 -- python3 ../model.py 0 $first 4 6 || no_setup "the second run"
[ "$(cat halos)" = "True $first 4" ] && right "each halo has its neighbour's cell"
wrong "layout_changed and the halos are $(cat halos), and not True $first 4"

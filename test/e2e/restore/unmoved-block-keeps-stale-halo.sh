#!/bin/bash
# A model saves 6 cells in two blocks, whose halos are stale. It resumes with the second block split in two. The first block lies where it did.
# Right (promise 3): the first block gets exactly the bytes that it held, halos too, as on an unchanged layout.
# Each block that has moved gets its neighbours' cells in its halos, and never a stale value. With CONTROL=1 the first block moves too.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge, numpy as np
edges = list(map(int, sys.argv[1:]))
blocks = {f"u{i}": kedge.Block(np.array([-10 - i, *range(a, b), -20 - i]), 6, a, halo=1, array="u") for i, (a, b) in enumerate(zip(edges, edges[1:]))}
with kedge.Client("ocean") as k:
    with k.load() as saved:
        for name in blocks if saved else ():
            blocks[name].data[:] = 99
            saved.into(name, blocks[name])
    with open("cells", "w") as cells:
        print(k.layout_changed(), *[b.data.tolist() for b in blocks.values()], file=cells)
    k.save(len(edges), blocks, required=True)
PY
run --ranks 1 -- python3 ../model.py 0 2 6 || no_setup "the first run"
first=2 expected="True [-10, 0, 1, -20] [1, 2, 3, 4] [3, 4, 5, -21]"
! control || first=3 expected="True [-10, 0, 1, 2, 3] [2, 3, 4] [3, 4, 5, -21]"
run --ranks 1 -- python3 ../model.py 0 $first 4 6 || no_setup "the second run"
[ "$(cat cells)" = "$expected" ] && right "each block has the bytes that promise 3 names"
wrong "layout_changed and the blocks are $(cat cells), and not $expected"

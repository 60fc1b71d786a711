#!/bin/bash
# A rank saved two blocks of an array, and resumes with only the first, as when a tile has become land. kedge_layout_changed says 0.
# Right (kedge.h: 1 "with another number of ranks, or other blocks on any rank"): 1. CONTROL=1 also gives the first block a halo.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import os, sys, kedge, numpy
count = int(sys.argv[1])
halo = int(count == 1 and os.environ.get("CONTROL") == "1")
tiles = [numpy.ones(4 + 2 * halo) for _ in range(count)]
with kedge.Client("model") as k:
    blocks = {f"u{i}": kedge.Block(tile, 8, 4 * i, halo, "u") for i, tile in enumerate(tiles)}
    with k.load() as saved:
        if saved:
            for name, block in blocks.items():
                saved.into(name, block)
    if saved:
        print("layout_changed is", k.layout_changed())
    else:
        k.save(1, blocks, required=True)
        k.wait()
END
for count in 2 1; do timeout -s KILL 110 "$K" local exec --dir "$T/k" -- /usr/bin/python3 prog.py $count >log 2>&1 || no_setup "$(cat log)"; done
grep -q True log && right "$(cat log)"
wrong "with one of two saved blocks, $(cat log)"

"""Sea ice in 4 tiles, spread over the ranks. A tile is named once it has ice. A fresh model has ice in tiles 0
and 1 only; the others freeze in the first step. So a restart saves tiles 2 and 3 without loading them, which is a
mistake."""

import os
import sys

import kedge
import numpy as np

rank, size = int(os.environ["KEDGE_RANK"]), int(os.environ["KEDGE_SIZE"])
tiles = {t: np.zeros(100) for t in range(4) if t % size == rank}
with kedge.Client("ice") as k:

    def blocks(which):
        return {f"ice.{t}": kedge.Block(tiles[t], 400, 100 * t, array="ice") for t in which if t in tiles}

    with k.load() as saved:
        if saved:
            for name, block in blocks([0, 1]).items():
                saved.into(name, block)
    step = saved.step if saved else 0
    for _ in range(int(sys.argv[1])):
        step += 1000 if not saved else 1
        for ice in tiles.values():
            ice += 1000 if not saved else 1
        try:
            k.save(step, blocks(range(4)), required=True)
            k.wait(kedge.Level.DURABLE)
        except kedge.Error as error:
            sys.exit(f"refused: {error}")
    print(f"step {step} is durable with ice", {t: ice[0] for t, ice in tiles.items()})

"""A model whose random generator is one Python integer of as many bits as its argument says."""

import sys

import kedge


class Model:
    seed = 12345


model = Model()
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            model.seed = saved["seed"]
    if saved:
        print("restored", model.seed)
    else:
        model.seed = (model.seed + 0x9E3779B97F4A7C15) % 2 ** int(sys.argv[1])
        k.save(1, {"seed": model.seed}, required=True)
        k.wait(kedge.Level.DURABLE)
        print("durable", model.seed)

"""A model whose random generator is one Python integer of as many bits as its argument says."""

import sys

import kedge


class Model:
    seed = 12345


model = Model()
with kedge.Client() as k:
    k.protect("seed", lambda: model.seed, setter=lambda saved: setattr(model, "seed", int(saved)))
    if k.restore():
        print("restored", model.seed)
    else:
        model.seed = (model.seed + 0x9E3779B97F4A7C15) % 2 ** int(sys.argv[1])
        k.checkpoint(1, required=True)
        k.wait(kedge.Level.DURABLE)
        print("durable", model.seed)

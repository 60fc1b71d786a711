"""Usage: save|load RELEASE. It saves with the calls of release 0.RELEASE, and loads with today's."""

import sys

import kedge
import numpy as np
from mpi4py import MPI

release, comm = int(sys.argv[2]), MPI.COMM_WORLD
ARRAYS = {
    "grid": np.asfortranarray(np.arange(12.0).reshape(3, 4)),
    "floes": np.array([(1, 0.5), (2, 1.5)], [("age", "i2"), ("depth", ">f4")]),
    "clock": np.array(2.5),
    "raw": bytearray(b"a\0"),
}
# These need a setter, which came with 0.3.0.
VALUES = {"time": 0.1, "seed": 2**63 + 1, "case": "é", "flags": b"a\0\0", "days": [1, 2], "inner": np.eye(4)[1:3, ::2]}
cells = 12 // comm.size
own = np.arange(12.0)[comm.rank * cells :][:cells]


def save(k):
    same = {"same": True} if release >= 2 else {}
    for name, array in ARRAYS.items():
        k.protect(name, array, **same)
    if release >= 3:
        for name, value in VALUES.items():
            k.protect(name, lambda value=value: value, setter=print, same=True)
    if release >= 2:
        k.protect("u", own, global_shape=12, offset=comm.rank * cells)
    k.restore()
    k.checkpoint(7, required=True)
    k.wait(kedge.Level.DURABLE)


def load(k):
    state = {}
    with k.load() as saved:
        assert saved.step == 7
        for name, array in ARRAYS.items():
            state[name] = bytearray(len(array)) if name == "raw" else np.zeros_like(array)
            saved.into(name, state[name])
            np.testing.assert_equal(state[name], array)
            if release >= 2:  # 0.1.0 kept no types
                np.testing.assert_equal(saved[name], array)
        if release >= 3:
            for name, value in VALUES.items():
                found = saved[name] if name == "inner" else type(value)(saved[name])
                assert repr(found) == repr(value), (name, found)
        if release >= 2:
            saved.into("u", kedge.Block(u := np.zeros(cells), 12, comm.rank * cells))
            np.testing.assert_equal(u, own)
    if sys.argv[3:] == ["on"]:
        k.save(8, state, required=True)
        k.wait(kedge.Level.DURABLE)


with kedge.Client("model", comm) as client:
    {"save": save, "load": load}[sys.argv[1]](client)

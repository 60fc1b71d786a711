"""Ocean tiles that are updated in place, as many as the argument says, and one ice tile that swaps its time levels."""

import sys
import types

import kedge
import numpy


def main(count):
    energy, mass, heat, salt, times = [], [], [], [], []
    ocean = [types.SimpleNamespace(**{f"f{i}": numpy.zeros(8) for i in range(30)}) for _ in range(count)]
    ice = [types.SimpleNamespace(u=numpy.zeros(100), v=numpy.zeros(100))]
    with kedge.Client() as k:
        for i in range(count):
            k.protect(f"ocean{i}", ocean[i].f0)
        k.protect("u", ice[0].u)
        k.protect("v", ice[0].v)
        if saved := k.restore():
            print(f"restored step {saved.step}, at which u is {ice[0].u[0]:.0f}")
            return
        for _ in range(1001):
            ice[0].v[:] = ice[0].u + 1
            ice[0].u, ice[0].v = ice[0].v, ice[0].u
            for series in energy, mass, heat, salt, times:
                series.append(float(ice[0].u.mean()))
        try:
            k.checkpoint(1001, required=True)
        except kedge.InvalidError as error:
            print("refused:", error)
            return
        k.wait(kedge.Level.DURABLE)
        print("durable")


main(int(sys.argv[1]))

#!/usr/bin/env python3
"""Writes a made-up ocean on an unstructured mesh to standard output, for `kedge bench job --data`.

Each point's levels lie together, with zeros below its floor. A rank's fields are smaller than a chunk, some are copies
of others, and in half of the waters salt still has the profile with which it began. See journal/zstd-in-the-pause.md.
"""

import array
import math
import random
import sys
from collections.abc import Callable

POINTS, LEVELS = 3140, 47
chance = random.Random(1)


def waves(frequency: float) -> list[float]:
    """Returns a value for each point. Neighbours in the mesh's order are near each other, but in no rows."""
    terms = [(chance.gauss(0, frequency), chance.uniform(0, 7)) for _ in range(8)]
    return [sum(math.sin(rate * point + phase) for rate, phase in terms) / 2 for point in range(POINTS)]


floors = [min(LEVELS - 1, max(4, int(36 + 13 * height))) for height in waves(0.05)]


def field(value: Callable[[int, int], float]) -> list[float]:
    return [value(point, level) if level < floors[point] else 0.0 for point in range(POINTS) for level in range(LEVELS)]


def eddies(size: float, roughness: float) -> list[float]:
    top, deep = waves(0.3), waves(0.3)
    return field(
        lambda p, z: size * (top[p] * math.exp(-z / 15) + deep[p] * math.sin(z / 7) + chance.gauss(0, roughness))
    )


warmth, stirred, surface = waves(0.03), waves(0.1), waves(0.05)
temperature = field(lambda p, z: 2 + 22 * math.exp(-z / 11) * (1 + 0.2 * warmth[p] + chance.gauss(0, 4e-4)))
salt = field(lambda p, z: 34.7 + 0.4 * math.exp(-z / 20) * (1 + max(0, stirred[p]) * chance.gauss(1, 2e-3)))
thickness = field(lambda p, z: round(5 * 1.09**z) * (1 + 1e-4 * surface[p]))
fields = [temperature, temperature, salt, salt, thickness, surface]
fields += [eddies(0.05, 0.05) for _ in range(4)] + [eddies(1e-6, 0.4) for _ in range(4)]
words = array.array("d", (value for values in fields for value in values))
if sys.byteorder == "little":
    words.byteswap()
sys.stdout.buffer.write(words.tobytes())

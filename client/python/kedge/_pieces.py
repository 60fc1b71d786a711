"""Compares and moves arrays a piece at a time, since a rank may have no room for whole copies."""

from __future__ import annotations

import hashlib
from collections.abc import Iterator
from typing import Any, NamedTuple

from ._region import Region

_PIECE_BYTES = 1 << 20
_LEAST_PIECE_BYTES = 4096


class Move(NamedTuple):
    """A value, or the place that still holds it, and where it has to be written."""

    content: bytes | Region
    place: Region


def digest(array: Any) -> bytes:
    """Of an array's bytes in C's order, whatever its shape, type and strides."""
    import numpy

    state = hashlib.sha256()
    for piece in _pieces(numpy.asarray(array)):
        state.update(piece)
    return state.digest()


def _pieces(array: Any) -> Iterator[Any]:
    if array.nbytes <= _PIECE_BYTES or array.dtype.hasobject:
        yield array.tobytes()
    elif array.flags.c_contiguous:
        yield array.reshape(-1).view("u1")
    elif len(array) == 1:
        yield from _pieces(array[0])
    else:
        yield from _pieces(array[: len(array) // 2])
        yield from _pieces(array[len(array) // 2 :])


def move_all(moves: list[Move]) -> None:
    """Has the effect of reading every value first, and then writing them in order. So arrays may trade places."""
    regions = [region for move in moves for region in move if isinstance(region, Region)]
    whole = _overlap_askew(regions)  # a piece of one would then be written over a later piece of another
    left = [(old.memory() if isinstance(old, Region) else memoryview(old), new.memory()) for old, new in moves]
    while left:
        size = None if whole else max(_PIECE_BYTES // len(left), _LEAST_PIECE_BYTES)
        pieces = [old[:size] if old.readonly else bytes(old[:size]) for old, _ in left]  # only a copy is read-only
        for (_, new), piece in zip(left, pieces):
            new[:size] = piece
        left = [(old[size:], new[size:]) for old, new in left if size and len(new) > size]


def _overlap_askew(regions: list[Region]) -> bool:
    """Whether one begins inside another, and not where that begins."""
    spans = sorted((region.address or 0, region.size) for region in regions)
    return any(start < later < start + size for (start, size), (later, _) in zip(spans, spans[1:]))

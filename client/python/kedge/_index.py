"""Splits a NumPy index into what to read, and what NumPy then does with that."""

from __future__ import annotations

import operator
from typing import Any

import numpy


def split(key: Any, shape: tuple[int, ...]) -> tuple[list[range], tuple[Any, ...]]:
    """Returns a rising range for each dimension, and the index that gives array[key] from those cells."""
    parts = [_plain(part) for part in (key if isinstance(key, tuple) else (key,))]
    unnamed = len(shape) - sum(map(_dimensions, parts))
    if unnamed < 0:
        raise IndexError(f"too many indices for an array of {len(shape)} dimensions")
    ranges: list[range] = []
    rest = []
    for part in parts:
        if isinstance(part, slice) or (_dimensions(part) == 1 and numpy.asarray(part).dtype != bool):
            picked, part = _narrow(part, shape[len(ranges)])
            ranges.append(picked)
        else:
            ranges += map(range, shape[len(ranges) :][: unnamed if part is Ellipsis else _dimensions(part)])
        rest.append(part)
    return ranges + [range(extent) for extent in shape[len(ranges) :]], tuple(rest)


def rising(part: slice, extent: int) -> tuple[range, slice]:
    """Returns a slice's cells in rising order, and the slice that puts those in its own order."""
    picked = range(extent)[part] or range(0)
    return (picked, slice(None)) if picked.step > 0 else (picked[::-1], slice(None, None, -1))


def _plain(part: Any) -> Any:
    if part is None or part is Ellipsis or isinstance(part, slice):
        return part
    indexes = numpy.asarray(part)
    if indexes.size and indexes.dtype.kind not in "biu":
        raise IndexError(f"{part!r} is no index; use integers, slices, ..., None, or arrays of integers or booleans")
    if indexes.dtype == bool:
        return indexes
    return operator.index(part) if indexes.ndim == 0 else indexes.astype(numpy.int64)


def _dimensions(part: Any) -> int:
    """How many of the array's dimensions a part of an index uses up."""
    if part is None or part is Ellipsis:
        return 0
    return int(part.ndim) if isinstance(part, numpy.ndarray) and part.dtype == bool else 1


def _narrow(part: Any, extent: int) -> tuple[range, Any]:
    if isinstance(part, slice):
        return rising(part, extent)
    if not numpy.size(part):
        return range(0), part
    if numpy.min(part) < -extent or numpy.max(part) >= extent:
        raise IndexError(f"index {part} is out of bounds for a dimension of {extent}")
    part = part % extent
    first = int(numpy.min(part))
    return range(first, int(numpy.max(part)) + 1), part - first

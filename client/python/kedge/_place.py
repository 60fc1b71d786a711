"""Where a region lies in a global array."""

from __future__ import annotations

import ctypes
import operator
import os
from collections.abc import Iterable, Sequence
from typing import Any, Union

from . import _core
from ._region import UnfitError

Halo = Union[int, Iterable[Union[int, Sequence[int]]]]


class Place:
    """The keyword arguments of Client.protect."""

    def __init__(self, global_shape: Any, offset: Any, halo: Any, array: str | None, same: bool) -> None:
        self.same = same
        self.is_block = any(given is not None for given in (global_shape, offset, halo, array))
        if not self.is_block:
            return
        if same:
            raise UnfitError("cannot be both a block and the same on every rank: leave one out")
        if global_shape is None or offset is None:
            raise UnfitError("needs both global_shape and offset to be a block")
        if array is not None and "\0" in array:
            raise UnfitError("has a NUL character in its array's name: leave it out")
        self._array = None if array is None else os.fsencode(array)
        self._global_shape, self._offset = _numbers(global_shape), _numbers(offset)
        widths = halo if _is_list(halo) else [halo or 0] * len(self._global_shape)
        self._halo = [_numbers(width) if _is_list(width) else _numbers(width) * 2 for width in widths]
        if any(len(pair) != 2 for pair in self._halo):
            raise UnfitError("needs a width, or a pair of widths (before, after), for each dimension of its halo")

    def block(self, dimensions: int) -> _core.Block | None:
        """The kedge_block_t for an array of so many dimensions, if it is a block."""
        if not self.is_block:
            return None
        lists = self._global_shape, self._offset, [pair[0] for pair in self._halo], [pair[1] for pair in self._halo]
        if any(len(numbers) != dimensions for numbers in lists):
            raise UnfitError(f"has {dimensions} dimensions, so global_shape, offset and halo each need as many entries")
        return _core.Block(*map(integers, lists), self._array)


def integers(numbers: Sequence[int]) -> ctypes.Array[ctypes.c_int64]:
    return (ctypes.c_int64 * len(numbers))(*numbers)


def _is_list(value: object) -> bool:
    return isinstance(value, Iterable) and getattr(value, "ndim", 1) > 0


def _numbers(value: Any) -> list[int]:
    try:
        numbers = [operator.index(number) for number in (value if _is_list(value) else [value])]
    except TypeError:
        raise UnfitError(f"needs whole numbers for its place, not {value!r}") from None
    if any(abs(number) >= 2**63 for number in numbers):
        raise UnfitError(f"has a place, {value!r}, that does not fit in 64 bits")
    return numbers

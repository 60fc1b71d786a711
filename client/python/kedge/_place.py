"""Where a value lies among the ranks."""

from __future__ import annotations

import dataclasses
import operator
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, Union

from ._errors import UnfitError

Halo = Union[int, Iterable[Union[int, Sequence[int]]]]


@dataclasses.dataclass(eq=False)
class Block:
    """An array that is a block of a global one, so that it can be loaded on any number of ranks, divided in any way.

    offset is where its first cell after the halo lies. halo is one width, or for each dimension a width or a pair
    (before, after). array names the global array, if the rank has several blocks of it.
    """

    data: Any
    global_shape: Iterable[int] | int
    offset: Iterable[int] | int
    halo: Halo = 0
    array: str | None = None


@dataclasses.dataclass(eq=False)
class Same:
    """A value that is equal on every rank that saves it, so that any number of ranks can load it. A save checks."""

    data: Any


class Place(NamedTuple):
    """A block's arguments as plain numbers."""

    global_shape: tuple[int, ...]
    offset: tuple[int, ...]
    before: tuple[int, ...]
    after: tuple[int, ...]
    array: str | None


def place_of(block: Block) -> Place:
    global_shape = _numbers(block.global_shape)
    halo: Any = block.halo
    if type(halo) is not int and _is_list(halo):
        pairs = [_numbers(width) if _is_list(width) else _numbers(width) * 2 for width in halo]
        if any(len(pair) != 2 for pair in pairs):
            raise UnfitError("needs a width, or a pair of widths (before, after), for each dimension of its halo")
        before, after = zip(*pairs) if pairs else ((), ())
    else:
        before = after = _numbers(halo) * len(global_shape)
    return Place(global_shape, _numbers(block.offset), before, after, block.array)


def _is_list(value: object) -> bool:
    return hasattr(value, "__iter__") and getattr(value, "ndim", 1) > 0


def _numbers(value: Any) -> tuple[int, ...]:
    if type(value) is int:
        return (value,)
    try:
        return tuple(map(operator.index, value if type(value) is tuple or _is_list(value) else [value]))
    except TypeError:
        raise UnfitError(f"needs whole numbers for its place, not {value!r}") from None

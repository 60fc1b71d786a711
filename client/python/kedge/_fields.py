"""Makes the core's kedge_packed_t from values."""

from __future__ import annotations

import contextlib
import os
import struct
from collections.abc import Mapping
from typing import Any

from . import _core, _values
from ._errors import InvalidError, UnfitError
from ._memory import Memory, leans_to_fortran
from ._place import Block, Place, Same, place_of

_MOST_TRANSPOSED_DIMENSIONS = 8


class Fields:
    """A list of fields. It makes no ctypes object for each, which would take far longer than a small array's copy."""

    def __init__(self) -> None:
        self.owners: dict[str, object] = {}  # of each field's memory
        self._numbers: list[bytes] = []
        self._texts: list[str] = []

    def add(self, name: str, memory: Memory, note: str, place: Place | None, same: bool, order: int) -> None:
        owner, address, kind, shape, strides, _ = memory
        if name in self.owners:
            raise InvalidError(f'"{name}" is named twice, once as an array inside another value; rename it')
        if place and note and not note.startswith("array"):
            raise UnfitError("needs to be an array to be a block")
        if not kind and (same or place):  # which need a type
            kind, note = "u1", "bytearray" if same else ""
        dimensions, lists, array = len(shape), shape + strides, None
        has = (_core.SAME if same else 0) | (_core.STRIDES if strides else 0)
        if place:
            global_shape, offset, before, after, array = place
            if not dimensions == len(global_shape) == len(offset) == len(before) == len(after):
                raise UnfitError(
                    f"has {dimensions} dimensions, so global_shape, offset and halo each need as many entries"
                )
            lists += global_shape + offset + before + after
            has |= _core.BLOCK if array is None else _core.BLOCK | _core.ARRAY
        try:
            self._numbers.append(struct.pack(f"{4 + len(lists)}q", address, dimensions, order, has, *lists))
        except struct.error:
            raise UnfitError("has a place that does not fit in 64 bits") from None
        self._texts += name, kind, note, array or ""
        self.owners[name] = owner

    def pack(self) -> _core.Packed:
        return _core.Packed(b"".join(self._numbers), _join(self._texts), len(self.owners))


def unwrap(value: Any) -> tuple[Any, Place | None, bool]:
    """The value itself, its place if it is a block, and whether it is the same on every rank."""
    if not isinstance(value, (Block, Same)):
        return value, None, False
    if isinstance(value.data, (Block, Same)):
        raise UnfitError("cannot be both a block and the same on every rank: leave one out")
    return (value.data, None, True) if isinstance(value, Same) else (value.data, place_of(value), False)


def of_state(state: Mapping[str, object]) -> Fields:
    if not isinstance(state, Mapping):
        raise InvalidError(f'the state is a {type(state).__name__}; give a dict, as in save(step, {{"u": u}})')
    fields = Fields()
    for name, wrapped in state.items():
        try:
            if not isinstance(name, str):
                raise UnfitError("is no name: use a string")
            value, place, same = unwrap(wrapped)
            for part, memory, note in _values.split(name, value, place is not None):
                # A restore cannot transpose more, and other ranks may have copies of this view in C's order.
                bound_to_c = same and len(memory.shape) > _MOST_TRANSPOSED_DIMENSIONS
                fortran = memory.fortran or (leans_to_fortran(memory) and not bound_to_c)
                fields.add(part, memory, note, place, same, _core.F_ORDER if fortran else _core.C_ORDER)
        except UnfitError as problem:
            raise InvalidError(f'"{name}" {problem}') from None
    return fields


def _join(texts: list[str]) -> bytes:
    with contextlib.suppress(UnicodeError, TypeError):
        joined = os.fsencode("\0".join(texts))
        if joined.count(0) < len(texts):
            return joined
    return b"\0".join(map(_core.text, texts))  # which says what is wrong

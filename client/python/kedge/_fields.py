"""Makes the core's kedge_field_t from values."""

from __future__ import annotations

import ctypes
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from . import _core, _values
from ._errors import InvalidError, UnfitError
from ._memory import Memory
from ._place import Block, Place, Same, place_of


def field(name: str, memory: Memory, note: str, place: Place | None, same: bool) -> _core.Field:
    kind = memory.type
    if place and note and not note.startswith("array"):
        raise UnfitError("needs to be an array to be a block")
    if not kind and (same or place):  # which need a type
        kind, note = "u1", "bytearray" if same else ""
    return _core.Field(
        _core.text(name),
        memory.address,
        kind.encode() or None,
        len(memory.shape),
        _integers(memory.shape),
        _integers(memory.strides) if memory.strides else None,
        ord("F" if memory.fortran else "C"),
        ctypes.pointer(_block(place, len(memory.shape))) if place else None,
        same,
        note.encode() or None,
    )


def unwrap(value: Any) -> tuple[Any, Place | None, bool]:
    """The value itself, its place if it is a block, and whether it is the same on every rank."""
    if not isinstance(value, (Block, Same)):
        return value, None, False
    if isinstance(value.data, (Block, Same)):
        raise UnfitError("cannot be both a block and the same on every rank: leave one out")
    return (value.data, None, True) if isinstance(value, Same) else (value.data, place_of(value), False)


class Listing(NamedTuple):
    """The arguments of kedge_save_fields, and what owns the memory that they point to."""

    table: bytes
    owners: list[object]


class Lister:
    """Lists the fields of each save. A structure is slow to make, so one whose every argument is as in the last save
    is used again, with the new address. A listing is valid until the next."""

    def __init__(self) -> None:
        self._made: dict[str, tuple[object, _core.Field]] = {}

    def __call__(self, state: Mapping[str, object]) -> Listing:
        if not isinstance(state, Mapping):
            raise InvalidError(f'the state is a {type(state).__name__}; give a dict, as in save(step, {{"u": u}})')
        earlier, fields, owners = self._made, [], []
        made = self._made = {}
        for name, wrapped in state.items():
            try:
                if not isinstance(name, str):
                    raise UnfitError("is no name: use a string")
                value, place, same = unwrap(wrapped)
                for part, memory, note in _values.split(name, value, place is not None):
                    if part in made:  # which alone keeps each structure's names and shapes alive
                        raise InvalidError(f'"{part}" is named twice, once as an array inside another value; rename it')
                    arguments = memory.type, memory.shape, memory.strides, memory.fortran, note, place, same
                    last = earlier.get(part)
                    if not last or last[0] != arguments:
                        last = arguments, field(part, memory, note, place, same)
                    _, structure = made[part] = last
                    structure.ptr = memory.address
                    fields.append(structure)
                    owners.append(memory.owner)
            except UnfitError as problem:
                raise InvalidError(f'"{name}" {problem}') from None
        return Listing(b"".join(fields), owners)


def _block(place: Place, dimensions: int) -> _core.Block:
    lists = place[:4]
    if any(len(numbers) != dimensions for numbers in lists):
        raise UnfitError(f"has {dimensions} dimensions, so global_shape, offset and halo each need as many entries")
    if any(abs(number) >= 2**63 for numbers in lists for number in numbers):
        raise UnfitError("has a place that does not fit in 64 bits")
    return _core.Block(*map(_integers, lists), None if place.array is None else _core.text(place.array))


def _integers(numbers: Sequence[int]) -> ctypes.Array[ctypes.c_int64]:
    return (ctypes.c_int64 * len(numbers))(*numbers)

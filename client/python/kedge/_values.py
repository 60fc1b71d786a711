"""Turns values into typed memory, and back. A field's note, kept as `value=`, says what its bytes stand for."""

from __future__ import annotations

import struct
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from . import _document, _memory, _types
from ._errors import UnfitError
from ._memory import Memory

# Each number's type, and its format for struct.
_NUMBERS = {bool: ("b1", "?"), int: ("i8", "q"), float: ("f8", "d"), complex: ("c16", "dd")}
_FORMATS = dict(_NUMBERS.values())
_FROM_BYTES = "number", "text", "bytes", "bytearray", "json"
# Ends the name of the field that holds an array's type, if that is too long for a note. A block is never made anew.
TYPE_PART = "/$type"


def split(name: str, value: Any, is_block: bool) -> list[tuple[str, Memory, str]]:
    """The name, memory and note of each field that holds the value."""
    if _memory.is_array(value):
        detail = _types.spell(value.dtype)[1]
        parts = [(name, _memory.of_array(value), f"array {detail}" if detail else "" if value.ndim else "array")]
        if detail is None and not is_block:
            parts.append((name + TYPE_PART, _memory.of_bytes(_types.detail_of(value.dtype).encode()), "part"))
        return parts
    kind, numpy = type(value), sys.modules.get("numpy")
    if kind in _NUMBERS and (kind is not int or -(2**63) <= value < 2**63):
        element, layout = _NUMBERS[kind]
        packed = struct.pack("<" + layout, *((value.real, value.imag) if kind is complex else (value,)))
        return [(name, Memory(packed, _memory.address_of(packed), "<" + element, (), (), False), "number")]
    if kind is str or (numpy and kind is numpy.str_):
        return [(name, _memory.of_bytes(value.encode(errors="surrogatepass")), "text")]
    if kind is bytes or (numpy and kind is numpy.bytes_):
        return [(name, _memory.of_bytes(value), "bytes")]
    if numpy and isinstance(value, numpy.generic):
        return [(name, _memory.of_array(numpy.asarray(value)), _full_note("scalar", value))]
    if value is None or kind in (int, list, tuple, dict):
        text, arrays = _document.dump(name, value)
        parts = [(part, _memory.of_array(array), _full_note("part", array)) for part, array in arrays.items()]
        return [(name, _memory.of_bytes(text), "json"), *parts]
    if isinstance(value, bytes):
        raise UnfitError(f"is a {kind.__name__}, which is more than its bytes: give bytes() of it")
    return [(name, _memory.of_buffer(value), "")]


def _full_note(word: str, value: Any) -> str:
    """For a value that can only be made anew, and so needs all of its type."""
    detail = _types.spell(value.dtype)[1]
    if detail is None:
        raise UnfitError("has records with too many fields to make again: save them as an array with a name of its own")
    return f"{word} {detail}".rstrip()


class Form(NamedTuple):
    """What a checkpoint says of a field."""

    type: str  # "" for plain bytes
    note: str

    @property
    def word(self) -> str:
        return self.note.partition(" ")[0]

    @property
    def dtype(self) -> Any:
        return _types.parse(self.type, self.note.partition(" ")[2])

    @property
    def needs_numpy(self) -> bool:
        return bool(self.type) and self.word not in _FROM_BYTES

    def from_array(self, array: Any) -> Any:
        """The saved value, if it needs NumPy."""
        if array.ndim or self.word in ("array", "part"):
            return array
        if array.dtype.kind == "S":  # indexing would drop the zeros at its end
            return sys.modules["numpy"].bytes_(array.tobytes())
        return array[()]

    def from_bytes(self, data: bytearray, array_named: Callable[[str], object]) -> Any:
        """The saved value, if it does not."""
        if self.word == "number":
            parts = struct.unpack("<" + _FORMATS[self.type[1:]], data)
            return complex(*parts) if len(parts) == 2 else parts[0]
        if self.word in ("text", "json"):
            text = data.decode(errors="surrogatepass")
            return text if self.word == "text" else _document.parse(text, array_named)
        return bytes(data) if self.word == "bytes" else data

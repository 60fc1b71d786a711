"""Lists, tuples and dicts as JSON. What JSON lacks is an object with one key, which begins with $."""

from __future__ import annotations

import base64
import json
import math
import re
import struct
import sys
from collections.abc import Callable
from typing import Any

from . import _memory, _types
from ._errors import UnfitError

_DEEPEST = 64  # far from Python's limit on recursion, so that what was saved can be loaded
_MOST_DECIMAL_BITS = 2000  # Python may refuse to convert over 640 decimal digits
_READABLE_KEY = re.compile(r"[\w.-]{1,60}", re.ASCII)
_DOUBLE = struct.Struct(">d")


def dump(name: str, value: object) -> tuple[bytes, dict[str, Any]]:
    """Returns the text, and the arrays in the value by the names that the text gives them. Those are not copied."""
    arrays = {}

    def plain(value: Any, path: tuple[object, ...]) -> object:
        kind = type(value)
        if len(path) > _DEEPEST:
            raise UnfitError(f"holds itself, or is nested over {_DEEPEST} deep: give something flatter")
        if kind is list or kind is tuple:
            items = value if _are_plain(value) else [plain(item, (*path, i)) for i, item in enumerate(value)]
            return items if kind is list else {"$tuple": items}
        if kind is dict:
            pairs = [(key, plain(item, (*path, _step(key, i)))) for i, (key, item) in enumerate(value.items())]
            if all(type(key) is str and not key.startswith("$") for key in value):
                return dict(pairs)
            return {"$dict": [(plain(key, path), item) for key, item in pairs]}
        if _memory.is_array(value):
            part = "/".join(map(str, path))
            arrays[part] = value
            return {"$array": part}
        return _leaf(value)

    text = json.dumps(plain(value, (name,)), ensure_ascii=False, check_circular=False, separators=(",", ":"))
    return text.encode(errors="surrogatepass"), arrays


def parse(text: str, array_named: Callable[[str], object]) -> Any:
    """Undoes dump."""
    makers: dict[str, Callable[[Any], object]] = {
        "$tuple": tuple,
        "$dict": dict,
        "$array": array_named,
        "$int": lambda digits: int(digits, 16),
        "$float": lambda bits: _DOUBLE.unpack(bytes.fromhex(bits))[0],
        "$complex": lambda parts: complex(*parts),
        "$bytes": base64.b64decode,
        "$bytearray": lambda text: bytearray(base64.b64decode(text)),
        "$scalar": lambda pair: _scalar(*pair),
    }

    def make(members: dict[str, Any]) -> object:
        tag = next(iter(members), "")
        return makers[tag](members[tag]) if tag.startswith("$") else members

    return json.loads(text, object_hook=make)


def _step(key: object, position: int) -> object:
    return key if type(key) is str and _READABLE_KEY.fullmatch(key) else f"#{position}"


def _are_plain(items: list[Any] | tuple[Any, ...]) -> bool:
    """Spares the usual long list a call for each item."""
    kinds = set(map(type, items))
    if kinds == {int}:
        return max(map(int.bit_length, items)) <= _MOST_DECIMAL_BITS
    return kinds == {str} or (kinds == {float} and all(map(math.isfinite, items)))


def _leaf(value: Any) -> object:
    kind, numpy = type(value), sys.modules.get("numpy")
    if value is None or kind is bool or kind is str or (numpy and kind is numpy.str_):
        return value
    if kind is int:
        return value if value.bit_length() <= _MOST_DECIMAL_BITS else {"$int": hex(value)}
    if kind is float:
        return value if math.isfinite(value) else {"$float": _DOUBLE.pack(value).hex()}
    if kind is complex:
        return {"$complex": [_leaf(value.real), _leaf(value.imag)]}
    if kind is bytes or kind is bytearray or (numpy and kind is numpy.bytes_):
        return {"$bytearray" if kind is bytearray else "$bytes": base64.b64encode(value).decode()}
    if numpy and isinstance(value, numpy.generic):
        _types.spell(value.dtype)  # refuses what could not come back
        return {"$scalar": [_types.to_plain(value.dtype), value.tobytes().hex()]}
    raise UnfitError(
        f"holds a {kind.__name__}: a list, tuple or dict can hold only those three, NumPy arrays, numbers, strings, "
        "bytes and None"
    )


def _scalar(plain_type: object, digits: str) -> object:
    import numpy

    return numpy.ndarray((), _types.from_plain(plain_type), bytearray.fromhex(digits))[()]

"""Element types, as descriptions spell them. internal/format/bundle-format.md defines those."""

from __future__ import annotations

import ast
import functools
import hashlib
import json
import math
from typing import Any

from ._errors import UnfitError

_LETTERS = {"b": "?", "i": "bhilqn", "u": "BHILQN", "f": "efdg"}
_MOST_FIELD_BYTES = 200  # a type's name has 255 at most
_MOST_DETAIL_BYTES = 1000  # a note has 1,023 at most


def name_of_buffer(view: memoryview) -> str:
    """The element's type as NumPy names it, or "" for plain bytes."""
    code = view.format.lstrip("@=<>!")
    if code in ("B", "c") and view.ndim == view.itemsize == 1:  # ctypes calls unions and packed structures B too
        return ""
    letter = next((letter for letter, codes in _LETTERS.items() if code in tuple(codes)), "V")
    return {"<": "<", ">": ">", "!": ">"}.get(view.format[0], "=") + f"{letter}{view.itemsize}"


@functools.lru_cache(maxsize=256)
def spell(dtype: Any) -> tuple[str, str | None]:
    """A NumPy type's name, and the detail that the name leaves out: "" if none, and None if it is too long to keep."""
    if dtype.hasobject:
        raise UnfitError("holds Python objects, whose addresses mean nothing after a restart: use a numeric dtype")
    if dtype.kind not in "biufcSUVMm" or from_plain(to_plain(dtype)) != dtype:
        raise UnfitError(f"has the dtype {dtype}, which could not be made again: give a view with one of NumPy's own")
    if dtype.kind in "Mm":
        name = f"{dtype.str[0]}i8"
    elif dtype.names:
        fields = ascii(_fields(dtype))
        if len(fields) > _MOST_FIELD_BYTES:
            fields = hashlib.sha256(fields.encode()).hexdigest()
        name = f"V{dtype.itemsize} {fields}"
    else:
        return dtype.str, ""
    detail = detail_of(dtype)
    return name, detail if len(detail) <= _MOST_DETAIL_BYTES else None


def detail_of(dtype: Any) -> str:
    return json.dumps(to_plain(dtype), separators=(",", ":"))


def parse(name: str, detail: str) -> Any:
    """Undoes spell. A record whose fields cannot be told from these is opaque bytes."""
    import numpy

    kind, _, fields = name.partition(" ")
    dtype = stored = numpy.dtype(kind)
    if detail:
        dtype = from_plain(json.loads(detail))
    elif fields.startswith("["):
        members: Any = {**_record(ast.literal_eval(fields)), "itemsize": stored.itemsize}
        record = numpy.dtype(members)
        dtype = record if _is_certain(record, record.itemsize) else stored
    if dtype.hasobject or dtype.itemsize != stored.itemsize:  # an export may have been edited
        raise ValueError(f"elements of {kind} cannot be read as {dtype}")
    return dtype


def to_plain(dtype: Any) -> Any:
    """All of a NumPy type, as JSON can hold it."""
    if dtype.names:
        fields = [[name, to_plain(dtype[name]), dtype.fields[name][1]] for name in dtype.names]
        return {"fields": fields, "bytes": dtype.itemsize}
    return [to_plain(dtype.base), dtype.shape] if dtype.shape else dtype.str


def from_plain(plain: Any) -> Any:
    import numpy

    if isinstance(plain, dict):
        names, formats, offsets = zip(*plain["fields"])
        plain = dict(names=names, formats=list(map(from_plain, formats)), offsets=offsets, itemsize=plain["bytes"])
    elif isinstance(plain, list):
        plain = from_plain(plain[0]), tuple(plain[1])
    return numpy.dtype(plain)


def _fields(dtype: Any) -> object:
    """A record's names, types and offsets. dtype.descr fails for fields that are out of order."""
    if dtype.names:
        return [(name, _fields(dtype[name]), dtype.fields[name][1]) for name in dtype.names]
    return (_fields(dtype.base), dtype.shape) if dtype.shape else dtype.str


def _record(fields: Any) -> Any:
    """Undoes _fields."""
    if isinstance(fields, list):
        names, formats, offsets = zip(*fields)
        return {"names": names, "formats": [_record(field) for field in formats], "offsets": offsets}
    return (_record(fields[0]), fields[1]) if isinstance(fields, tuple) else fields


def _is_certain(dtype: Any, room: int) -> bool:
    """Whether each array of records in a type can have no padding, which its description would not show."""
    if dtype.shape and dtype.base.names:
        count = math.prod(dtype.shape)
        each = room // max(count, 1)
        return (count < 2 or each == dtype.base.itemsize) and _is_certain(dtype.base, each)
    offsets = {name: dtype.fields[name][1] for name in dtype.names or ()}
    return all(
        _is_certain(dtype[name], min((end for end in offsets.values() if end > start), default=room) - start)
        for name, start in offsets.items()
    )

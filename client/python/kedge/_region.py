"""Turns an object into memory that the core may keep a pointer to."""

from __future__ import annotations

import array
import ctypes
import hashlib
import re
import sys
import zlib
from ctypes import POINTER, c_int, c_ssize_t, c_void_p, py_object
from typing import Any


class UnfitError(Exception):
    """Says why an object cannot be a region, in words that follow the region's name."""


class _Buffer(ctypes.Structure):
    """Py_buffer. ctypes' own from_buffer refuses arrays in Fortran order."""

    _fields_ = (
        ("buf", c_void_p),
        ("obj", c_void_p),
        ("len", c_ssize_t),
        ("itemsize", c_ssize_t),
        ("readonly", c_int),
        ("ndim", c_int),
        ("format_shape_strides_suboffsets_internal", c_void_p * 5),
    )


_FULL_READ_ONLY = 0x11C
_get_buffer = ctypes.PYFUNCTYPE(c_int, py_object, POINTER(_Buffer), c_int)(("PyObject_GetBuffer", ctypes.pythonapi))
_release_buffer = ctypes.PYFUNCTYPE(None, POINTER(_Buffer))(("PyBuffer_Release", ctypes.pythonapi))


class Region:
    """While this lives, its memory can be neither freed nor moved, except by NumPy's resize."""

    def __init__(self, data: Any, *, read_only: bool = False) -> None:
        self._view = _view_of(data, read_only)
        self._owners = _owners(data)
        self._extent = self._owners_extent()
        buffer = _Buffer()
        _get_buffer(self._view, buffer, _FULL_READ_ONLY)
        self.address: int | None = buffer.buf
        self.size = self._view.nbytes
        _release_buffer(buffer)
        self.type = _type_of(data, self._view)
        self.shape = self._view.shape or ()
        self.order = "C" if self._view.c_contiguous else "F"

    def copy(self) -> bytes:
        """Its bytes, as they lie in memory."""
        return self._view.tobytes("A")

    def memory(self) -> memoryview:
        """Its bytes themselves, which are valid only while this lives. It must not be empty."""
        return memoryview((ctypes.c_char * self.size).from_address(self.address or 0)).cast("B")

    def checksum(self) -> int:
        return zlib.crc32(self.memory()) if self.size else 0

    def resized(self) -> bool:
        """Whether NumPy has given the array other memory. It does so on request, even while a buffer is exported."""
        return self._owners_extent() != self._extent

    def _owners_extent(self) -> tuple[int, int] | None:
        owner: Any = self._owners[-1] if self._owners else None
        return (owner.ctypes.data, owner.nbytes) if hasattr(owner, "ctypes") else None

    def abandoned(self) -> bool:
        """Whether the program has lost every way to the array, as `u = u + 1` does."""
        # Each owner is held once from outside the tuple: by the view, or by the owner before it.
        return bool(self._owners) and _most_references(self._owners) <= _TUPLE_REFERENCES + 1


def address_of(value: Any) -> int:
    """Of a NumPy array, or 0 for anything else."""
    numpy = sys.modules.get("numpy")
    return int(value.ctypes.data) if numpy and isinstance(value, numpy.ndarray) else 0


def _most_references(objects: tuple[object, ...]) -> int:
    return max(map(sys.getrefcount, objects))


_TUPLE_REFERENCES = _most_references((object(),))


def _owners(data: Any) -> tuple[object, ...]:
    """An array and its bases. Empty if the memory can be reached in ways that hold none of them."""
    if isinstance(data, (array.array, bytearray)):
        return (data,)
    numpy = sys.modules.get("numpy")
    chain = []
    while numpy and isinstance(data, numpy.ndarray):
        chain.append(data)
        if data.flags.owndata:
            return tuple(chain)
        data = data.base
    return ()


_LETTERS = {"b": "?", "i": "bhilqn", "u": "BHILQN", "f": "efdg"}
_MOST_FIELD_BYTES = 200  # a type's name has 255 at most


def _type_of(data: Any, view: memoryview) -> str | None:
    """The element's type as NumPy names it, or None for plain bytes."""
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(data, numpy.ndarray):
        if not data.dtype.names:
            return str(data.dtype.str)
        fields = ascii(_fields(data.dtype))
        if len(fields) > _MOST_FIELD_BYTES:
            fields = hashlib.sha256(fields.encode()).hexdigest()
        return f"V{view.itemsize} {fields}"
    code = view.format.lstrip("@=<>!")
    if code in ("B", "c") and view.ndim == 1:
        return None
    letter = next((letter for letter, codes in _LETTERS.items() if code in tuple(codes)), "V")
    return {"<": "<", ">": ">", "!": ">"}.get(view.format[0], "=") + f"{letter}{view.itemsize}"


def _fields(dtype: Any) -> object:
    """A record's names, types and offsets. dtype.descr fails for fields that are out of order."""
    if dtype.names:
        return [(name, _fields(dtype[name]), dtype.fields[name][1]) for name in dtype.names]
    return (_fields(dtype.base), dtype.shape) if dtype.shape else dtype.str


def _view_of(data: Any, read_only: bool) -> memoryview:
    masked = sys.modules.get("numpy.ma")
    if masked and isinstance(data, masked.MaskedArray):
        raise UnfitError("is a masked array, whose buffer lacks the mask: protect its .data and .mask as two regions")
    try:
        view = memoryview(data)
    except TypeError:
        raise UnfitError(f"is a {type(data).__name__}, which has no buffer: keep it in a NumPy array") from None
    except (ValueError, BufferError) as error:
        raise UnfitError(f'has no usable buffer ({error}): for dates and durations, protect .view("int64")') from None
    if view.readonly and not read_only:
        raise UnfitError("is read-only, so it could not be restored: give a function that returns it, and a setter")
    if not view.contiguous:
        raise UnfitError(
            "is not contiguous: protect the whole array that it is a slice of, or give a function and a setter"
        )
    if "O" in re.sub(":[^:]*:", "", view.format):  # field names stand between colons
        raise UnfitError("holds Python objects, whose addresses mean nothing after a restart: use a numeric dtype")
    return view

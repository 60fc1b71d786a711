"""Turns an object into memory that the core may keep a pointer to."""

from __future__ import annotations

import ctypes
import re
import sys
from ctypes import POINTER, c_int, c_ssize_t, c_void_p, py_object
from typing import Any

from ._errors import InvalidError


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
    """While this lives, its memory can be neither freed nor moved."""

    def __init__(self, name: str, data: Any) -> None:
        self._view = _view_of(name, data)
        self._owners = _owners(data)
        buffer = _Buffer()
        _get_buffer(self._view, buffer, _FULL_READ_ONLY)
        self.address: int | None = buffer.buf
        self.size = self._view.nbytes
        _release_buffer(buffer)

    def abandoned(self) -> bool:
        """Whether the program has lost every way to the array, as `u = u + 1` does."""
        # Each owner is held once from outside the tuple: by the view, or by the owner before it.
        return bool(self._owners) and _most_references(self._owners) <= _TUPLE_REFERENCES + 1


def _most_references(objects: tuple[object, ...]) -> int:
    return max(map(sys.getrefcount, objects))


_TUPLE_REFERENCES = _most_references((object(),))


def _owners(data: Any) -> tuple[object, ...]:
    """A NumPy array and its bases. Empty if the memory can be reached in ways that hold none of them."""
    numpy = sys.modules.get("numpy")
    chain = []
    while numpy and isinstance(data, numpy.ndarray):
        chain.append(data)
        if data.flags.owndata:
            return tuple(chain)
        data = data.base
    return ()


def _view_of(name: str, data: Any) -> memoryview:
    def refuse(problem: str) -> InvalidError:
        return InvalidError(f'region "{name}" {problem}')

    masked = sys.modules.get("numpy.ma")
    if masked and isinstance(data, masked.MaskedArray):
        raise refuse("is a masked array, whose buffer leaves out the mask: protect its .data and .mask as two regions")
    try:
        view = memoryview(data)
    except TypeError:
        raise refuse(f"is a {type(data).__name__}, which has no buffer: keep it in a NumPy array") from None
    except (ValueError, BufferError) as error:
        raise refuse(f'has no usable buffer ({error}): for dates and durations, protect .view("int64")') from None
    if view.readonly:
        raise refuse("is read-only, so it could not be restored: keep it in a writable array")
    if not view.contiguous:
        raise refuse("is not contiguous: protect the whole array that it is a slice of")
    if "O" in re.sub(":[^:]*:", "", view.format):  # field names stand between colons
        raise refuse("holds Python objects, whose addresses mean nothing after a restart: use a numeric dtype")
    return view

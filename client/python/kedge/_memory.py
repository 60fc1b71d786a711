"""Finds an array's elements in memory."""

from __future__ import annotations

import ctypes
import re
import sys
import traceback
import weakref
from collections.abc import Callable
from ctypes import POINTER, c_int, c_ssize_t, c_void_p, py_object
from types import FrameType
from typing import Any, NamedTuple

from . import _types
from ._errors import UnfitError


class Memory(NamedTuple):
    """The address holds until the program next changes the owner."""

    owner: Any
    address: int
    type: str  # "" for plain bytes
    shape: tuple[int, ...]
    strides: tuple[int, ...]  # may be empty if it is dense
    fortran: bool  # it is dense with the first index varying fastest, and not in C's order too


class _Buffer(ctypes.Structure):
    """Py_buffer. ctypes' own from_buffer refuses what is read-only or has gaps."""

    _fields_ = (
        ("buf", c_void_p),
        ("obj", c_void_p),
        ("len", c_ssize_t),
        ("itemsize", c_ssize_t),
        ("readonly", c_int),
        ("ndim", c_int),
        ("format_shape_strides", c_void_p * 3),
        ("suboffsets", c_void_p),
        ("internal", c_void_p),
    )


_FULL_READ_ONLY = 0x11C
_get_buffer = ctypes.PYFUNCTYPE(c_int, py_object, POINTER(_Buffer), c_int)(("PyObject_GetBuffer", ctypes.pythonapi))
_release_buffer = ctypes.PYFUNCTYPE(None, POINTER(_Buffer))(("PyBuffer_Release", ctypes.pythonapi))


def is_array(value: object) -> bool:
    """Whether it is a NumPy array. One that means more than its elements is refused."""
    numpy = sys.modules.get("numpy")
    if not numpy or not isinstance(value, numpy.ndarray):
        return False
    if type(value) is numpy.ndarray or type(value) in (numpy.memmap, numpy.recarray):
        return True
    if isinstance(value, numpy.ma.MaskedArray):
        raise UnfitError("is a masked array: give its .data and its .mask as two values")
    raise UnfitError(f"is a {type(value).__name__}, which is more than its elements: give numpy.asarray of it")


def of_array(array: Any) -> Memory:
    # PyArray_DATA, whose place is part of NumPy's ABI. array.ctypes takes several times as long as a small copy.
    address = c_void_p.from_address(id(array) + object.__basicsize__).value or 0
    return Memory(array, address, _types.spell(array.dtype)[0], array.shape, array.strides, array.flags.fnc)


def leans_to_fortran(memory: Memory) -> bool:
    """Whether neighbours along the first axis lie closer together than those along the last, gaps or not."""
    strides = memory.strides
    if 1 in memory.shape:
        strides = tuple(stride for stride, extent in zip(strides, memory.shape) if extent > 1)
    return len(strides) > 1 and 0 < abs(strides[0]) < abs(strides[-1])


def address_of(data: bytes) -> int:
    return c_void_p.from_buffer(ctypes.c_char_p(data)).value or 0


def of_bytes(data: bytes) -> Memory:
    return Memory(data, address_of(data), "u1", (len(data),), (1,), False)


def of_buffer(data: Any) -> Memory:
    try:
        view = memoryview(data)
    except (TypeError, ValueError, BufferError):
        raise UnfitError(
            f"is a {type(data).__name__}, which could not be made again: give a NumPy array, a number, a string, "
            "bytes, or a plain list, tuple or dict of those"
        ) from None
    with view:
        buffer = _Buffer()
        _get_buffer(view, buffer, _FULL_READ_ONLY)
        address, indirect = buffer.buf or 0, buffer.suboffsets
        _release_buffer(buffer)
        codes = re.sub(":[^:]*:", "", view.format)  # field names stand between colons
        if indirect or re.search("[OPXz&]|Z(?![fdg])", codes):
            raise UnfitError("holds addresses, which mean nothing after a restart: give what they point to")
        fortran = view.f_contiguous and not view.c_contiguous
        return Memory(data, address, _types.name_of_buffer(view), view.shape or (), view.strides or (), fortran)


def to_fill(target: Any) -> Memory:
    if is_array(target):
        if target.flags.writeable:
            return of_array(target)
    elif _is_writable_buffer(target):
        view = memoryview(target)
        if view.format.startswith("T") and is_array(view.obj) and hides_fields(view.obj):
            raise UnfitError("is a view of some fields, and a load would overwrite the others: give the NumPy array")
        return of_buffer(target)
    raise UnfitError(f"cannot be loaded into a read-only {type(target).__name__}: take a new value from saved[name]")


def fields_of(array: Any) -> list[Any]:
    """A view of each innermost field of an array's records, or the array itself."""
    return [field for name in array.dtype.names for field in fields_of(array[name])] if array.dtype.names else [array]


def hides_fields(array: Any) -> bool:
    """Whether the gaps in an array's records may hold other values, as those of cells[["temp", "salt"]] do."""
    owner = array
    while hasattr(owner.base, "dtype"):
        owner = owner.base
    if not array.dtype.names or (owner.base is None and owner.dtype.fields == array.dtype.fields):
        return False
    return bool(sum(field.nbytes for field in fields_of(array)) != array.nbytes)


def watch(memory: Memory, caller: FrameType, react: Callable[[], object]) -> object:
    """Reacts if NumPy frees the memory before the caller is past its current call, so that nobody can have read it.

    The watch lasts as long as its result is held. It keeps neither the memory nor the caller's variables alive.
    """
    numpy, owner = sys.modules.get("numpy"), memory.owner
    while numpy and isinstance(owner, numpy.ndarray) and not owner.flags.owndata:
        owner = owner.base
    call = _position(caller)

    def freed(_: object) -> None:
        if any(_position(frame) == call for frame, _line in traceback.walk_stack(sys._getframe())):
            react()

    return weakref.ref(owner, freed) if numpy and isinstance(owner, numpy.ndarray) else None


def _position(frame: FrameType) -> object:
    return id(frame), frame.f_code, frame.f_lasti


def _is_writable_buffer(target: Any) -> bool:
    try:
        return not memoryview(target).readonly
    except (TypeError, ValueError, BufferError):
        return False

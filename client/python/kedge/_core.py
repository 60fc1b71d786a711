"""kedge.h, declared for ctypes."""

from __future__ import annotations

import ctypes
import functools
import os
import shutil
from ctypes import POINTER, c_char, c_char_p, c_double, c_int, c_int64, c_size_t, c_uint, c_void_p

from ._errors import InvalidError, ResourceError

PIN, REQUIRED, REPLACE, ANY_STEP = 2, 4, 8, 16
CHECKPOINT_NOW, STOP_NOW = 1, 2
SAVED_ORDER, C_ORDER, F_ORDER = 0, ord("C"), ord("F")
SAME, STRIDES, BLOCK, ARRAY = 1, 2, 4, 8
RUN_BYTES = 256
PATH_BYTES = 4096

Flush = ctypes.CFUNCTYPE(c_int64, c_char_p, c_char_p, c_int)


class Options(ctypes.Structure):
    _fields_ = (
        ("job", c_char_p),
        ("run", c_char_p),
        ("rank", c_int),
        ("size", c_int),
        ("socket", c_char_p),
        ("snapshot", c_char_p),
        ("max_stall_s", c_double),
        ("required_timeout_s", c_double),
    )


class Packed(ctypes.Structure):
    _fields_ = (("numbers", c_char_p), ("texts", c_char_p), ("count", c_size_t))


class Info(ctypes.Structure):
    _fields_ = (("id", c_int64), ("step", c_int64))


class Status(ctypes.Structure):
    _fields_ = (
        ("saved", Info),
        ("durable", Info),
        ("skips", c_int64),
        ("pause_s", c_double),
        ("stall_s", c_double),
        ("mode", c_char * 16),
        ("mode_reason", c_char * 240),
        ("skip_reason", c_char * 512),
    )


def text(text: str | os.PathLike[str]) -> bytes:
    try:
        encoded = os.fsencode(text)
    except UnicodeError:
        raise InvalidError(f"{text!r} cannot be written as UTF-8; use other characters") from None
    if b"\0" in encoded:
        raise InvalidError(f"{text!r} holds a NUL character; leave it out")
    return encoded


def reason(text: str) -> bytes:
    """A message for the core, whatever characters it has."""
    return text.replace("\0", " ").encode(errors="replace")


def _installed() -> str:
    """The library of the installation that has this package, or else the `kedge` command, or else the loader's."""
    name = "libkedge.so.0"
    places = [os.path.realpath(f"{os.path.realpath(__file__)}/../../../../../lib/{name}")]
    if command := shutil.which("kedge"):
        places.append(os.path.realpath(f"{os.path.realpath(command)}/../../lib/{name}"))
    return next(filter(os.path.exists, places), name)


@functools.cache
def library() -> ctypes.CDLL:
    """Loads libkedge at first use, so that importing the package needs nothing."""
    try:
        lib = ctypes.CDLL(os.environ.get("KEDGE_LIBRARY") or _installed())
    except OSError as error:
        raise ResourceError(
            f"{error}; add Kedge's lib directory to LD_LIBRARY_PATH, or set KEDGE_LIBRARY to the path of libkedge.so"
        ) from None
    handle = c_void_p
    lib.kedge_open.argtypes = (POINTER(handle), POINTER(Options))
    lib.kedge_close.argtypes = (handle,)
    lib.kedge_prefer_copy.argtypes = (handle, c_char_p)
    lib.kedge_prefer_copy.restype = None
    lib.kedge_error.argtypes = (handle,)
    lib.kedge_error.restype = c_char_p
    lib.kedge_layout_changed.argtypes = (handle, POINTER(c_int))
    lib.kedge_uncovered.argtypes = (handle, c_char_p, POINTER(c_int64))
    lib.kedge_save_packed.argtypes = (handle, c_int64, c_uint, POINTER(Packed), c_int64)
    lib.kedge_loading.argtypes = (handle, POINTER(Info), POINTER(c_int))
    lib.kedge_setting_up.argtypes = (handle, c_char_p, c_uint, POINTER(c_int))
    for call in lib.kedge_set_up_loaded, lib.kedge_set_up_unsummed:
        call.argtypes, call.restype = (handle, c_char_p), None
    lib.kedge_is_loading.argtypes = (handle,)
    lib.kedge_packed_fields.argtypes = (handle, POINTER(Packed))
    lib.kedge_cancel.argtypes = (handle, c_char_p)
    lib.kedge_drop.argtypes = (handle, c_char_p)
    lib.kedge_output_flushed.argtypes = (handle, c_char_p)
    lib.kedge_skip.argtypes = (handle, c_char_p)
    lib.kedge_skip_call.argtypes = (handle, c_int64, c_uint, c_char_p)
    lib.kedge_wait.argtypes = (handle, c_int, c_double, POINTER(Info))
    lib.kedge_status.argtypes = (handle, POINTER(Status))
    lib.kedge_advise.argtypes = (handle, POINTER(c_uint))
    lib.kedge_probe.argtypes = (handle, POINTER(Info))
    lib.kedge_saved_size.argtypes = (handle, c_char_p, POINTER(c_size_t))
    lib.kedge_saved_entry.argtypes = (handle, c_size_t, POINTER(c_char_p), POINTER(c_size_t), POINTER(c_int))
    lib.kedge_saved_description.argtypes = (handle, c_char_p, POINTER(c_char_p))
    lib.kedge_write_path.argtypes = (handle, c_char_p, c_char_p, c_size_t)
    lib.kedge_read_path.argtypes = (handle, c_char_p, c_char_p, c_size_t)
    lib.kedge_output_path.argtypes = (handle, c_char_p, c_char_p, c_size_t)
    lib.kedge_flush_outputs.argtypes = (handle, Flush)
    lib.kedge_flush_outputs.restype = None
    lib.kedge_new_run.argtypes = (c_char_p,)
    lib.kedge_new_run.restype = None
    return lib

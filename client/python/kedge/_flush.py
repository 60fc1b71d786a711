"""Flushes the file objects through which the program writes its outputs."""

from __future__ import annotations

import contextlib
import gc
import io
import weakref

from . import _core
from ._handle import Handle

_FILES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
# What the core is told of a file's length.
_UNKNOWN_FILE, _ANY_LENGTH, _NEVER_WRITTEN = -1, 0, 2**63 - 1


def _descriptor(file: io.IOBase | None) -> int:
    with contextlib.suppress(ValueError, OSError, AttributeError):  # it is closed, or lies over no file
        if file is not None:
            return file.fileno()
    return -1


class Flusher:
    """Searches the interpreter's objects only for a descriptor whose open file it does not know."""

    def __init__(self) -> None:
        self._files: dict[tuple[bytes, int], list[weakref.ref[io.IOBase]]] = {}

    def __call__(self, handle: Handle) -> None:
        known, self._files = self._files, {}
        found: dict[int, list[weakref.ref[io.IOBase]]] = {}
        raised: list[BaseException] = []

        def files_of(path: bytes, fd: int) -> list[weakref.ref[io.IOBase]]:
            files = known.get((path, fd))
            if files and all(_descriptor(file()) == fd for file in files):
                return files
            if not found:
                for file in gc.get_objects():
                    if issubclass(type(file), _FILES):
                        found.setdefault(_descriptor(file), []).append(weakref.ref(file))
            return found.get(fd, [])

        def flush(path: bytes, _: bytes, fd: int) -> int:
            try:
                files = self._files[path, fd] = files_of(path, fd)
                for reference in files:
                    if file := reference():
                        file.flush()
            except OSError:
                return _NEVER_WRITTEN
            except BaseException as error:  # which cannot pass through the core
                raised.append(error)
                return _UNKNOWN_FILE
            return _ANY_LENGTH if files else _UNKNOWN_FILE

        _core.library().kedge_flush_outputs(handle, _core.Flush(flush))
        if raised:
            raise raised[0]

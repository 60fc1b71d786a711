"""Flushes the file objects through which the program writes its outputs."""

from __future__ import annotations

import collections
import contextlib
import functools
import gc
import io
import itertools
import sys
import weakref
from collections.abc import Iterator

from . import _core
from ._handle import Handle

_FILES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_ANY_FILE = io.IOBase.__mro__[1]  # which is no abstract class, and so is quick to test for
# What the core is told of a file's length.
_COMPRESSED_FILE, _UNKNOWN_FILE, _ANY_LENGTH, _NEVER_WRITTEN = -2, -1, 0, 2**63 - 1


def _descriptor(file: io.IOBase | None) -> int:
    with contextlib.suppress(ValueError, OSError, AttributeError):  # it is closed, or lies over no file
        if file is not None:
            return file.fileno()
    return -1


def _is_compressor(file: object) -> bool:
    """The files of gzip, bz2, lzma and zstd have this base, whose module is private."""
    return any(base.__name__ == "BaseStream" for base in type(file).__mro__)


def _generations() -> Iterator[list[object]]:
    """Yields the collector's objects, the youngest first. It lists those of gc.freeze only once they are thawed."""
    yield gc.get_objects(0) + gc.get_objects(1)
    yield gc.get_objects()
    if gc.get_freeze_count():
        gc.unfreeze()
        yield gc.get_objects()


class _Search:
    """Looks no further back than the raw file that owns a descriptor, since the buffers over it are younger."""

    def __init__(self) -> None:
        self._generations = _generations()
        self._found: dict[int, list[io.IOBase]] = {}

    def files_of(self, fd: int) -> list[io.IOBase]:
        while not any(isinstance(file, io.FileIO) and file.closefd for file in self._found.get(fd, [])):
            objects = next(self._generations, None)
            if objects is None:
                break
            self._found = {}
            for file in itertools.compress(objects, map(_ANY_FILE.__subclasscheck__, map(type, objects))):
                if isinstance(file, _FILES) or (isinstance(file, io.IOBase) and _is_compressor(file)):
                    self._found.setdefault(_descriptor(file), []).append(file)
        return self._found.get(fd, [])


@functools.cache
def _openings() -> collections.Counter[int]:
    """Counts, from its first call on, the files that the program opens on each descriptor that it already has."""
    counts: collections.Counter[int] = collections.Counter()

    def count(event: str, arguments: tuple[object, ...]) -> None:
        if event == "open" and arguments and isinstance(arguments[0], int):
            counts[arguments[0]] += 1

    sys.addaudithook(count)
    return counts


class _Layers:
    """The files that were found for one descriptor. The program may put another over them at any time.

    Each of Python's buffers asks the file below whether it is writable, and any other wrapper adds a reference.
    A file that takes the place of one, as a new sys.stdout does, removes a reference.
    """

    def __init__(self, fd: int, files: list[io.IOBase]) -> None:
        self._opened = _openings()[fd]
        self._files = [weakref.ref(file) for file in files]
        self._references = 0
        self._wrapped = False
        for file in files:
            vars(file)["writable"] = self._note_wrapper

    def _note_wrapper(self) -> bool:
        self._wrapped = True
        return True

    def files(self) -> list[io.IOBase]:
        return [file for reference in self._files if (file := reference())]

    def count_references(self) -> int:
        self._references = sum(map(sys.getrefcount, self.files()))
        return self._references

    def are_all_of(self, fd: int) -> bool:
        before = self._references
        unchanged = not self._wrapped and self._opened == _openings()[fd] and 0 < self.count_references() == before
        return unchanged and all(_descriptor(reference()) == fd for reference in self._files)


class Flusher:
    """Searches the interpreter's objects only for a descriptor whose files it does not know."""

    def __init__(self) -> None:
        self._layers: dict[int, _Layers] = {}

    def _files_of(self, fd: int, search: _Search) -> list[io.IOBase]:
        if fd not in self._layers:
            self._layers[fd] = _Layers(fd, search.files_of(fd))
        return self._layers[fd].files()

    def __call__(self, handle: Handle) -> None:
        self._layers = {fd: layers for fd, layers in self._layers.items() if layers.are_all_of(fd)}
        search = _Search()
        raised: list[BaseException] = []

        def flush(_path: bytes, _name: bytes, fd: int) -> int:
            try:
                files = self._files_of(fd, search)
                if any(map(_is_compressor, files)):
                    return _COMPRESSED_FILE
                for file in files:
                    file.flush()
            except OSError:
                return _NEVER_WRITTEN
            except BaseException as error:  # which cannot pass through the core
                raised.append(error)
                return _UNKNOWN_FILE
            return _ANY_LENGTH if files else _UNKNOWN_FILE

        _core.library().kedge_flush_outputs(handle, _core.Flush(flush))
        search = _Search()  # the callback lives until a collection, and must keep no file open
        for layers in self._layers.values():
            layers.count_references()
        if raised:
            raise raised[0]

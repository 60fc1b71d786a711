"""Flushes the file objects through which the program writes its outputs.

Python has no list of its files, and a search of all objects would stretch a save's pause. So each file is noted
as it is made, while it is among the youngest. See journal/no-search-for-buffers.md.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import gzip
import inspect
import io
import itertools
import operator
import os
import sys
import weakref
from collections.abc import Iterable, Iterator
from typing import Any

from . import _core
from ._handle import Handle

_FILES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_ANY_FILE = io.IOBase.__mro__[1]  # which is no abstract class, and so is quick to test for
_COMPRESSOR = gzip.GzipFile.__mro__[1]  # the base of the files of bz2, lzma and zstd too, whose module is private
# Their streams ask themselves whether they are writable at each write, or make a file when asked for its descriptor.
_LEFT_ALONE = {"bz2", "compression", "gzip", "kedge", "lzma", "socket", "tempfile"}
# What the core is told of a file's length.
_UNDECLARED_FILE, _COMPRESSED_FILE, _ANY_LENGTH, _NEVER_WRITTEN = -3, -2, 0, 2**63 - 1
# Only a program that has turned the collector off has so many young objects.
_MANY_OBJECTS = 50_000
# A file that is being made is nearly always among so many of the newest.
_FEW_OBJECTS = 32


def _descriptor(file: io.IOBase) -> int:
    with contextlib.suppress(Exception):  # it is closed, is still being made, or lies over no file
        return file.fileno()
    return -1


def _is_lowest_layer(file: io.IOBase) -> bool:
    """Its flush reaches no other of Python's files, though it may write to one through a program's own stream."""
    return not isinstance(getattr(file, "buffer", getattr(file, "raw", None)), _FILES)


def _files_among(*generation: int, newest: int = 0) -> Iterator[io.IOBase]:
    """Give this to list, which then runs no Python code, and lets go of all other objects before it returns.

    Another thread could not resize a tuple while that is listed, and a file that stayed listed would not be closed.
    """
    lists = map(operator.itemgetter(slice(-newest, None)), itertools.starmap(gc.get_objects, [generation]))
    # Each comes once as itself, and once for its type. A tee would store itself, and isinstance runs a proxy's code.
    twice: Iterator[Any] = itertools.chain.from_iterable(
        map(itertools.repeat, itertools.chain.from_iterable(lists), itertools.repeat(2))
    )
    return itertools.compress(twice, map(_ANY_FILE.__subclasscheck__, map(type, twice)))


def _promotions() -> int:
    """Counts the collections that have moved objects to the oldest generation."""
    return sum(stats["collections"] for stats in gc.get_stats()[1:])


class _Files:
    """Each new file raises an audit event, or asks the file below it whether it is writable."""

    def __init__(self) -> None:
        self._known: dict[int, weakref.ref[io.IOBase]] = {}
        self._promotions = _promotions()
        for printer in sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__:
            buffer = getattr(printer, "buffer", None)
            self._note([printer, buffer, getattr(buffer, "raw", None)])
        sys.addaudithook(self._hear)
        _COMPRESSOR.__new__ = staticmethod(self._new_compressor)  # type: ignore[assignment]
        io.IOBase.__init_subclass__ = classmethod(self._new_class)  # type: ignore[assignment]
        self._follow_class(io.IOBase)
        self._note(list(_files_among()))  # any older file may come to lead to an output, as by os.dup2

    def _hear(self, event: str, arguments: tuple[object, ...]) -> None:
        if event == "open" and len(arguments) == 3:
            _, mode, flags = arguments
            if mode and isinstance(flags, int) and flags & (os.O_WRONLY | os.O_RDWR):  # os.open gives no mode
                self._note_newest()

    def _new_compressor(self, kind: type[io.IOBase], *_arguments: object, **_keywords: object) -> io.IOBase:
        """A compressor asks nothing of the file that it is given."""
        file = io.BufferedIOBase.__new__(kind)
        self._note([file])
        return file

    def _new_class(self, kind: type[io.IOBase], /, **keywords: object) -> None:
        super(io.IOBase, kind).__init_subclass__(**keywords)
        self._follow_class(kind)

    def _follow_class(self, kind: type[io.IOBase]) -> None:
        """A buffer over a program's own stream asks only that."""
        method = inspect.getattr_static(kind, "writable", None)
        if inspect.isfunction(method) and str(method.__module__).partition(".")[0] not in _LEFT_ALONE:

            def writable(stream: io.IOBase) -> Any:
                if (fd := _descriptor(stream)) >= 0 and self.of(fd):
                    self._note_newest()
                return method(stream)

            type.__setattr__(kind, "writable", writable)
        for subclass in type.__subclasses__(kind):
            self._follow_class(subclass)

    def _writable(self, reference: weakref.ref[io.IOBase]) -> bool:
        self._note_newest()
        file = reference()
        for below in "buffer", "raw":  # each would ask the next, and so look again
            file = getattr(file, below, None) or file
        return file is None or type(file).writable(file)

    def _note(self, objects: Iterable[Any]) -> bool:
        """Returns whether one was new, and is still being made."""
        unmade = False
        for file in objects:
            if id(file) in self._known or not issubclass(type(file), (*_FILES, _COMPRESSOR)):
                continue
            reference = self._known[id(file)] = weakref.ref(file, functools.partial(self._known.pop, id(file)))
            if isinstance(file, _FILES):
                vars(file)["writable"] = functools.partial(self._writable, reference)
                unmade |= _descriptor(file) < 0
        return unmade

    def _note_newest(self) -> None:
        """A collection may have aged the file since it was allocated."""
        looks = (0, _FEW_OBJECTS), (0, 0), (1, 0)
        found = any(self._note(list(_files_among(generation, newest=newest))) for generation, newest in looks)
        if not found and self._promotions != _promotions():
            self._note(list(_files_among()))
        self._promotions = _promotions()
        if gc.get_count()[0] > _MANY_OBJECTS and not gc.get_freeze_count():
            gc.freeze()  # together these only age the objects, so that the next file does not list them again
            gc.unfreeze()

    def search(self, fd: int) -> None:
        """The collector lists the files of gc.freeze only once they are thawed."""
        if not self.of(fd) and gc.get_freeze_count():
            gc.unfreeze()
            self._note(list(_files_among()))

    def of(self, fd: int) -> list[io.IOBase]:
        return [
            file
            for reference in list(self._known.values())
            if (file := reference()) is not None and _descriptor(file) == fd
        ]


@functools.cache
def follow_files() -> _Files:
    """Call this as soon as the job is known to have an output."""
    return _Files()


def flush_outputs(handle: Handle, *, loading: bool) -> None:
    raised: list[BaseException] = []

    def flush(_path: bytes, _name: bytes, fd: int) -> int:
        try:
            if loading:
                follow_files().search(fd)
            files = follow_files().of(fd)
            if any(isinstance(file, _COMPRESSOR) for file in files):
                return _COMPRESSED_FILE
            rounds = max(1, sum(map(_is_lowest_layer, files)))  # a flush may fill a file that has had its turn
            for file in files * rounds:
                file.flush()
        except OSError:
            return _NEVER_WRITTEN
        except BaseException as error:  # which cannot pass through the core
            raised.append(error)
            return _UNDECLARED_FILE
        return _ANY_LENGTH if files else _UNDECLARED_FILE

    _core.library().kedge_flush_outputs(handle, _core.Flush(flush))
    if raised:
        raise raised[0]

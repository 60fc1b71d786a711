"""Flushes the file objects through which the program writes its outputs.

Python has no list of its files, and a search of all objects would stretch a save's pause. So each file is noted
as it is made, by a search that begins with the youngest objects and ends when it has that file.
See journal/no-search-for-buffers.md.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import gzip
import inspect
import io
import operator
import os
import sys
import weakref
from collections.abc import Callable, Iterable
from typing import Any

from . import _core
from ._handle import Handle
from ._objects import instances_of

_BUFFERS = (io.BufferedWriter, io.BufferedRandom)
_FILES = (io.TextIOWrapper, *_BUFFERS, io.FileIO)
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


def _on_descriptor(files: dict[int, weakref.ref[io.IOBase]], fd: int) -> list[io.IOBase]:
    return [file for reference in list(files.values()) if (file := reference()) is not None and _descriptor(file) == fd]


def _is_being_opened(file: io.IOBase) -> bool:
    """For writing. A file gets its name last, and keeps it when it is closed."""
    return isinstance(file, io.FileIO) and "name" not in vars(file) and getattr(file, "mode", None) != "rb"


def _is_being_laid_over(below: io.IOBase, file: io.IOBase) -> bool:
    if not isinstance(file, _FILES) or not any(part is below for part in gc.get_referents(file)):
        return False
    with contextlib.suppress(Exception):  # each raises until the file is ready
        _ = file.newlines if isinstance(file, io.TextIOWrapper) else file.fileno()
        return False
    return True


def _is_empty_buffer(file: io.IOBase) -> bool:
    return isinstance(file, _BUFFERS) and file.raw is None


def _plain(method: Callable[..., Any]) -> Callable[..., Any]:
    """Python 3.9 and 3.10 do not pass the class to a classmethod that is made of a bound method."""
    return lambda *arguments, **keywords: method(*arguments, **keywords)


class _Files:
    """Each new file raises an audit event, or asks the file below it whether it is writable."""

    def __init__(self) -> None:
        self._known: dict[int, weakref.ref[io.IOBase]] = {}
        self._unconfirmed: dict[int, weakref.ref[io.IOBase]] = {}  # an unknown file may lie over each
        self._mark = io.BytesIO()  # every file that is older than this is known
        for printer in sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__:
            buffer = getattr(printer, "buffer", None)
            self._note([printer, buffer, getattr(buffer, "raw", None)])
        sys.addaudithook(self._hear)
        _COMPRESSOR.__new__ = staticmethod(self._new_compressor)  # type: ignore[assignment]
        io.IOBase.__init_subclass__ = classmethod(_plain(self._new_class))  # type: ignore[assignment]
        self._follow_class(io.IOBase)
        self._note(list(instances_of(_ANY_FILE)))  # any older file may come to lead to an output, as by os.dup2

    def _hear(self, event: str, arguments: tuple[object, ...]) -> None:
        if event == "open" and len(arguments) == 3:
            name, mode, flags = arguments
            if mode and isinstance(flags, int) and flags & (os.O_WRONLY | os.O_RDWR):  # os.open gives no mode
                # Another thread's file may pass for this one. That leaves a descriptor with no file, which is refused.
                is_second = isinstance(name, int) and self.of(name)
                self._find(lambda file, is_new: is_new and not is_second and _is_being_opened(file))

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
                    self._find_above(stream)
                return method(stream)

            type.__setattr__(kind, "writable", writable)
        for subclass in type.__subclasses__(kind):
            self._follow_class(subclass)

    def _writable(self, reference: weakref.ref[io.IOBase]) -> bool:
        if (file := reference()) is not None:
            self._find_above(file)
        for below in "buffer", "raw":  # each would ask the next, and so look again
            file = getattr(file, below, None) or file
        return file is None or type(file).writable(file)

    def _find_above(self, below: io.IOBase) -> None:
        """A text file holds the one below when it asks. A buffer does only at its next question, which is `tell`."""
        is_raw = not isinstance(below, (io.TextIOWrapper, *_BUFFERS))
        found = self._find(
            lambda file, is_new: _is_being_laid_over(below, file) or (is_raw and is_new and _is_empty_buffer(file))
        )
        if found is not None and not _is_being_laid_over(below, found):
            vars(below)["tell"] = _Confirmation(self, below)
            self._unconfirmed[id(below)] = weakref.ref(below, functools.partial(self._unconfirmed.pop, id(below)))

    def confirm(self, below: io.IOBase) -> None:
        self._unconfirmed.pop(id(below), None)
        vars(below).pop("tell", None)
        self._find(lambda file, _: _is_being_laid_over(below, file))

    def confirm_all(self, fd: int) -> None:
        """No call of `tell` comes if the buffer was another thread's, and the question the program's own."""
        for below in _on_descriptor(self._unconfirmed, fd):
            self.confirm(below)

    def _note(self, objects: Iterable[Any]) -> None:
        for file in objects:
            if id(file) in self._known or not issubclass(type(file), (*_FILES, _COMPRESSOR)):
                continue
            reference = weakref.ref(file, functools.partial(self._known.pop, id(file)))
            if isinstance(file, _FILES):
                vars(file)["writable"] = functools.partial(self._writable, reference)
            self._known[id(file)] = reference  # last, since the thread that makes the file goes on once it is known

    def _find(self, is_wanted: Callable[[io.IOBase, bool], bool]) -> io.IOBase | None:
        """Notes ever older files, until it has the wanted one, which it returns, or has all that there are."""
        mark, next_mark = self._mark, io.BytesIO()
        for generation, newest in ((0,), _FEW_OBJECTS), ((0,), 0), ((1,), 0), ((), 0):
            files = list(instances_of(_ANY_FILE, *generation, newest=newest))
            found = next((file for file in files if is_wanted(file, id(file) not in self._known)), None)
            self._note(files)
            if found is not None or any(file is mark for file in files):  # nothing newer is in an older generation
                break
        if found is None:
            self._mark = next_mark
        if gc.get_count()[0] > _MANY_OBJECTS and not gc.get_freeze_count():
            # Together these only age the objects, so that the next file does not list them. No thread runs between.
            list(map(operator.methodcaller("__call__"), (gc.freeze, gc.unfreeze)))
        return found

    def search(self, fd: int) -> None:
        """The collector lists the files of gc.freeze only once they are thawed."""
        if not self.of(fd) and gc.get_freeze_count():
            gc.unfreeze()
            self._note(list(instances_of(_ANY_FILE)))

    def of(self, fd: int) -> list[io.IOBase]:
        return _on_descriptor(self._known, fd)


class _Confirmation:
    """Stands in for a file's `tell`, until the buffer that was found is known to be the one over that file."""

    def __init__(self, files: _Files, below: io.IOBase) -> None:
        self._files, self._below = files, weakref.ref(below)

    def __call__(self) -> int:
        below = self._below()
        if below is None:
            raise ValueError("I/O operation on closed file")
        self._files.confirm(below)
        return below.tell()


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
            follow_files().confirm_all(fd)
            files = follow_files().of(fd)
            if any(isinstance(file, _COMPRESSOR) for file in files):
                return _COMPRESSED_FILE
            for file in files * len(files):  # a flush may fill a file that has had its turn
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

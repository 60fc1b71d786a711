"""One rank's handle."""

from __future__ import annotations

import contextlib
import ctypes
import enum
import itertools
import os
import sys
import warnings
import weakref
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Literal, NamedTuple, Protocol

from . import _core
from ._errors import BY_CODE, Error, InvalidError, NoCheckpointError, SkippedError
from ._names import Names
from ._place import Halo, Place, integers
from ._region import Region, UnfitError
from ._source import Source, deliver

_SEARCHED_REGIONS = 64


class Communicator(Protocol):
    """What Kedge uses of an mpi4py communicator."""

    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    def bcast(self, obj: Any, root: int = 0) -> Any: ...
    def allreduce(self, sendobj: Any) -> Any: ...


class Level(enum.IntEnum):
    """How far Client.wait follows a checkpoint."""

    SAVED = 1
    DURABLE = 2


class Info(NamedTuple):
    """Names a checkpoint."""

    id: int
    step: int


class Status(NamedTuple):
    """The run's newest checkpoints and its skips, and this rank's latest snapshot."""

    saved: Info | None
    durable: Info | None
    skips: int
    pause_s: float
    stall_s: float
    mode: str
    mode_reason: str
    skip_reason: str


class Advice(NamedTuple):
    """Whether to checkpoint now, and whether to stop after that."""

    checkpoint: bool
    stop: bool


class Entry(NamedTuple):
    """A region or a file of the probed checkpoint."""

    name: str
    size: int
    is_file: bool


class Client:
    """One rank's connection to its node's agent, for one thread at a time.

    With comm, every rank of it must make this call, and if it fails on one it fails on all.
    An argument that is left out comes from the environment, as in kedge_options_t.
    """

    def __init__(
        self,
        job: str = "",
        comm: Communicator | None = None,
        *,
        run: str = "",
        rank: int = 0,
        size: int = 0,
        socket: str | os.PathLike[str] = "",
        snapshot: Literal["", "auto", "cow", "copy"] = "",
        max_stall_s: float = 0,
        required_timeout_s: float = 0,
    ) -> None:
        self._lib = _core.library()
        self._comm = comm
        self._regions: dict[str, Region] = {}
        self._sources: dict[str, Source] = {}
        self._places: dict[str, Place] = {}
        self._names = Names({}, self)
        self._under_way = False  # from here on, a launch that restores may not do what this one does
        self._known: set[str] = set()  # regions that were protected as they are, even if unprotected since
        self._followed: set[str] = set()  # those that the program has protected again with another array
        self._misfilled = ""
        self._handle = ctypes.c_void_p()
        # The finalizer holds the regions, so their memory outlives the core's last copy.
        self._close = weakref.finalize(self, _close, self._lib, self._handle, self._regions)
        if comm is not None:
            new_run = ctypes.create_string_buffer(_core.RUN_BYTES)
            self._lib.kedge_new_run(new_run)
            run, rank, size = comm.bcast(run or os.fsdecode(new_run.value)), comm.rank, comm.size
        options = _core.Options(
            _text(job), _text(run), rank, size, _text(socket), _text(snapshot), max_stall_s, required_timeout_s
        )
        code = self._lib.kedge_open(self._handle, options)
        failures = [(code, self._message())] if code else []
        if comm is not None:
            failures = comm.allreduce([(code, f"rank {rank}: {message}") for code, message in failures])
        if failures:
            self._close()
            code, message = failures[0]
            raise BY_CODE[code](message)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is None:
            self.close()
        else:
            self._close()

    def close(self) -> None:
        """Finishes this rank's copies, and lets go of its buffers."""
        if code := self._close():
            raise BY_CODE[code]("the last checkpoint was skipped; call wait before close to learn why")

    def protect(
        self,
        name: str,
        data: object,
        *,
        global_shape: Iterable[int] | int | None = None,
        offset: Iterable[int] | int | None = None,
        halo: Halo | None = None,
        array: str | None = None,
        same: bool = False,
        setter: Callable[[Any], object] | None = None,
    ) -> None:
        """Adds a contiguous, writable buffer to later checkpoints. The same name again replaces it.

        data may be a function that returns the buffer, such as `lambda: u`. It is asked again at each checkpoint,
        restore and before_write, so the name follows the variable through `u, v = v, u` and `u = u + du`.
        It must return the program's own memory, not a copy. For a read-only array, a slice with gaps or a number,
        also give a setter: a restore calls that with the saved value, as a new NumPy array or scalar, or bytes.

        With global_shape, data is a block of a global array, named array if the rank has several. offset is where
        its first cell after the halo lies. halo is one width, or for each dimension a width or a pair (before, after).
        same declares that its bytes are equal on every rank that protects it. If every region is described in one
        of these two ways, the checkpoint can be restored on any number of ranks, divided in any way.
        """
        self._sources.pop(name, None)
        address = self._names.regions.pop(name, None)
        try:
            self._places[name] = Place(global_shape, offset, halo, array, same)
        except UnfitError as problem:
            raise self._refuse(name, str(problem)) from None
        if callable(data):
            self._sources[name] = Source(data, setter)
            self._follow(name)
        elif setter:
            raise self._refuse(name, "has a setter, so it needs a function that returns its value, such as `lambda: u`")
        else:
            self._hold(name, lambda: Region(data))
            if address and address == self._regions[name].address:  # or else the program follows its arrays itself
                self._names.regions[name] = address
            elif self._under_way and name in self._known:
                self._followed.add(name)
            if name not in self._known:
                self._known.add(name)
                # No restore may follow in a first launch. To search for each of very many regions would take too long.
                count = len(self._known)
                if count <= _SEARCHED_REGIONS or count & (count - 1) == 0:
                    self._note_names(briefly=True)

    def protect_output(self, path: str | os.PathLike[str]) -> None:
        """Marks the end of an appended file with each checkpoint, and has a restore cut it back.

        Call it before restore, on the one rank that writes the file, and flush the file before each checkpoint.
        """
        self._check(self._lib.kedge_protect_output(self._handle, _text(path)))

    def unprotect(self, name: str) -> None:
        """Leaves out of later checkpoints a region, a saved one that was not restored, or an unwritten file."""
        self._check(self._lib.kedge_unprotect(self._handle, _text(name)))
        self._regions.pop(name, None)
        self._places.pop(name, None)
        self._names.regions.pop(name, None)
        self._sources.pop(name, None)
        if not self._under_way:
            self._known.discard(name)

    def checkpoint(
        self, step: int, *, deferred: bool = False, pin: bool = False, required: bool = False, replace: bool = False
    ) -> bool:
        """Snapshots every region, and the files written since the last call.

        Returns False if it was skipped, and status() says why. A required one waits for room, and raises instead.
        With replace, it may push out saved work that this run does not continue.
        """
        self._under_way = True
        self._follow_all()
        flags = deferred * _core.DEFERRED | pin * _core.PIN | required * _core.REQUIRED | replace * _core.REPLACE
        problem = self._astray()[1] or self._misled(step)
        if not -(2**63) <= step < 2**63:
            problem, step, flags = f"step {step} does not fit in 64 bits", 0, 0
        if problem:
            # The call still counts, so this rank stays in step with the others.
            if (code := self._lib.kedge_skip_call(self._handle, step, flags, _text(problem))) != SkippedError.code:
                self._check(code)
            raise InvalidError(problem)
        code = self._lib.kedge_checkpoint(self._handle, step, flags)
        if code == SkippedError.code and not required:
            return False
        self._check(code)
        return True

    def skip(self, why: str) -> None:
        """Takes the place of a checkpoint call on a rank that cannot make it. No rank's is saved."""
        code = self._lib.kedge_skip(self._handle, _text(why))
        if code != SkippedError.code:
            self._check(code)

    def before_write(self, name: str | None = None) -> None:
        """After a deferred checkpoint, makes a region, or every region, safe to change."""
        if name in self._sources:
            self._follow(name)
        self._check(self._lib.kedge_before_write(self._handle, None if name is None else _text(name)))

    def wait(self, level: Level = Level.SAVED, timeout_s: float | None = None) -> Info:
        """Blocks until this rank's latest checkpoint reaches level."""
        info = _core.Info()
        self._check(self._lib.kedge_wait(self._handle, level, -1 if timeout_s is None else max(timeout_s, 0), info))
        return Info(info.id, info.step)

    def status(self) -> Status:
        """Never blocks."""
        s = _core.Status()
        self._check(self._lib.kedge_status(self._handle, s))
        saved, durable = (Info(info.id, info.step) if info.id else None for info in (s.saved, s.durable))
        texts = (text.decode(errors="replace") for text in (s.mode, s.mode_reason, s.skip_reason))
        return Status(saved, durable, s.skips, s.pause_s, s.stall_s, *texts)

    def advise(self) -> Advice:
        """With a communicator, every rank must call this, and gets rank 0's answer."""
        own = ctypes.c_uint()
        code = self._lib.kedge_advise(self._handle, own)
        bits = own.value if self._comm is None else self._comm.bcast(own.value)
        self._check(code)
        return Advice(bool(bits & _core.CHECKPOINT_NOW), bool(bits & _core.STOP_NOW))

    def probe(self) -> Info | None:
        """Picks the checkpoint that the whole run will restore, or None if the job has none yet."""
        info = _core.Info()
        if self._found(self._lib.kedge_probe(self._handle, info)):
            return Info(info.id, info.step)
        if not self._under_way:
            self._note_names()
        self._under_way = True
        return None

    def saved_size(self, name: str) -> int:
        """The bytes of a region or file in the probed checkpoint."""
        size = ctypes.c_size_t()
        self._check(self._lib.kedge_saved_size(self._handle, _text(name), size))
        return size.value

    def saved_entries(self) -> list[Entry]:
        """This rank's regions and files in the probed checkpoint."""
        entries = []
        name, size, is_file = ctypes.c_char_p(), ctypes.c_size_t(), ctypes.c_int()
        for index in itertools.count():
            if not self._found(self._lib.kedge_saved_entry(self._handle, index, name, size, is_file)):
                break
            entries.append(Entry(os.fsdecode(name.value or b""), size.value, bool(is_file.value)))
        return entries

    def restore(self) -> Info | None:
        """Fills every region in place and brings back the files, or returns None if the job has no checkpoint yet."""
        if not self._under_way:
            self._note_names(briefly=True)  # every launch comes here with the same names
        self._under_way = True
        self._followed.clear()
        self._follow_all(restoring=True)
        name, problem = self._astray()
        if problem:  # the core then fails the restore on all ranks, which would otherwise wait for this one
            self._refuse(name, "is no longer the program's array")
        info = _core.Info()
        code = self._lib.kedge_restore(self._handle, info)
        if problem:
            raise InvalidError(problem)
        if not self._found(code):
            self._note_names()
            return None
        self._misfilled = ""
        try:
            deliver(self._sources, self._regions, info.step)
        except UnfitError as unfit:
            raise InvalidError(str(unfit)) from unfit.__cause__
        self._note_names()
        if any(self._places[name].is_block and self.uncovered(name) for name in self._regions):
            warnings.warn(self._message(), stacklevel=2)
        return Info(info.id, info.step)

    def layout_changed(self) -> bool:
        """Whether the latest restore was with another number of ranks, or other blocks on any rank."""
        changed = ctypes.c_int()
        self._check(self._lib.kedge_layout_changed(self._handle, changed))
        return bool(changed.value)

    def uncovered(self, name: str) -> int:
        """The cells of a block, without its halo, that no saved block had at the restore. They keep their values."""
        cells = ctypes.c_int64()
        self._check(self._lib.kedge_uncovered(self._handle, _text(name), cells))
        return cells.value

    def write_path(self, name: str) -> Path:
        """Where to write a file for the next checkpoint. Close it before that call."""
        path = ctypes.create_string_buffer(_core.PATH_BYTES)
        self._check(self._lib.kedge_write_path(self._handle, _text(name), path, len(path)))
        return Path(os.fsdecode(path.value))

    def read_path(self, name: str) -> Path:
        """Where a restored file can be read, until the next checkpoint or restore."""
        path = ctypes.create_string_buffer(_core.PATH_BYTES)
        self._check(self._lib.kedge_read_path(self._handle, _text(name), path, len(path)))
        return Path(os.fsdecode(path.value))

    def _hold(self, name: str, find: Callable[[], Region]) -> None:
        place = self._places[name]
        try:
            region = find()
            block = place.block(len(region.shape))
        except UnfitError as problem:
            raise self._refuse(name, str(problem)) from problem.__cause__
        memory = self._handle, _text(name), region.address
        meaning = _text(region.type or "u1"), len(region.shape), integers(region.shape), ord(region.order)
        if block is not None:
            code = self._lib.kedge_protect_block(*memory, *meaning, block)
        elif place.same:
            code = self._lib.kedge_protect_same(*memory, *meaning)
        elif region.type is None:
            code = self._lib.kedge_protect(*memory, region.size)
        else:
            code = self._lib.kedge_protect_array(*memory, *meaning)
        self._check(code)
        self._regions[name] = region

    def _saved_descriptions(self) -> dict[str, str]:
        """Those of the regions that have setters. A block's is of no use, since it may be saved in another layout."""
        descriptions, text = {}, ctypes.c_char_p()
        for name, source in self._sources.items():
            if source.has_setter and not self._places[name].is_block:
                if not self._found(self._lib.kedge_saved_description(self._handle, _text(name), text)):
                    break
                descriptions[name] = os.fsdecode(text.value or b"")
        return descriptions

    def _follow(self, name: str, *, restoring: bool = False, saved: str = "") -> None:
        def release() -> None:
            self._lib.kedge_before_write(self._handle, _text(name))

        self._hold(name, lambda: self._sources[name].region(restoring, release, saved))

    def _follow_all(self, *, restoring: bool = False) -> None:
        saved = self._saved_descriptions() if restoring else {}
        for name in self._sources:
            # The core remembers a failure, and reports it from a call that keeps this rank in step with the others.
            with contextlib.suppress(InvalidError):
                self._follow(name, restoring=restoring, saved=saved.get(name, ""))

    def _refuse(self, name: str, problem: str) -> Error:
        return BY_CODE[self._lib.kedge_refuse(self._handle, _text(name), _text(problem))](self._message())

    def _note_names(self, *, briefly: bool = False) -> None:
        if self._under_way and self._names.exchanged():
            return  # a new launch would not have these names
        moving = self._sources.keys() | self._followed
        fixed = {name: r.address for name, r in self._regions.items() if name not in moving and r.address}
        self._names = Names(fixed if "numpy" in sys.modules else {}, self, self._names, briefly=briefly)

    def _misled(self, step: int) -> str:
        """Why the run has gone on from other arrays than the restore filled, if it has. That lasts until a restore."""
        for name, source in self._sources.items():
            if source.late_step and source.late_step.has_misled(step):
                self._misfilled = (
                    f'the function of region "{name}" depends on the step, which was set only after the restore had '
                    "filled another array: set the step from probe() first, or protect the step with a setter"
                )
            source.late_step = None
        return self._misfilled

    def _astray(self) -> tuple[str, str]:
        """A region that is no longer the array that the program means, and why; or two empty texts."""
        if name := self._names.exchanged():
            return name, (
                f'the array of region "{name}" has traded names with another since the start, as in `u, v = v, u`, '
                "so a new launch would get them exchanged: protect a function that returns each (lambda: u)"
            )
        for name, region in self._regions.items():
            if name not in self._sources and region.resized():
                return name, f'the array of region "{name}" has been resized: protect it again, or use a function'
            if name not in self._sources and region.abandoned():
                return name, (
                    f'the program no longer holds the array of region "{name}": '
                    "update it in place (a[...] = new), protect a function that returns it (lambda: a), "
                    "or if it is a copy, give a function and a setter"
                )
        return "", ""

    def _found(self, code: int) -> bool:
        if code == NoCheckpointError.code:
            return False
        self._check(code)
        return True

    def _check(self, code: int) -> None:
        if code:
            raise BY_CODE[code](self._message())

    def _message(self) -> str:
        if not self._close.alive:
            return "the client is closed; open a new one"
        message: bytes = self._lib.kedge_error(self._handle)
        return message.decode(errors="replace")


def _close(lib: ctypes.CDLL, handle: ctypes.c_void_p, regions: dict[str, Region]) -> int:
    code: int = lib.kedge_close(handle)
    handle.value = None
    regions.clear()
    return code


def _text(text: str | os.PathLike[str]) -> bytes:
    encoded = os.fsencode(text)
    if b"\0" in encoded:
        raise InvalidError(f"{text!r} holds a NUL character; leave it out")
    return encoded

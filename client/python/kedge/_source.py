"""A region that is found through a function."""

from __future__ import annotations

import contextlib
import re
import sys
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from ._pieces import Move, digest, move_all
from ._region import Region, UnfitError, address_of
from ._steps import LateStep

_LISTS = list, tuple, deque
_DESCRIPTION = re.compile(r"type=(.[biufcSU]\d+)\nshape=([\d,]*)\norder=C\n")
_SPARE_BYTES = 256 << 20  # that a restore may take for copies, besides twice what the setters get


class Source:
    """A getter, and the setter through which a restore goes if there is one."""

    def __init__(self, getter: Callable[[], object], setter: Callable[[Any], object] | None) -> None:
        self._getter, self._setter = getter, setter
        self._gathered: Any = None  # is used again, so that a checkpoint touches no new pages
        self._restored: Any = None
        self._is_bytes = False
        self._shown: bytes | None = None  # by the getter just after the setter's call
        self._steady = self._placed = True
        self._array: Any = None  # the program's own, if the getter returned that just after the setter's call
        self.late_step: LateStep | None = None  # from a restore until the next checkpoint

    def region(self, restoring: bool, release: Callable[[], None], saved: str = "") -> Region:
        """The memory to save, or to restore into. release makes the last one safe to change.

        saved describes what is to be restored. A plain Python value has no type or length of its own, and takes those.
        """
        if self._setter is None:
            first, second = Region(self._get()), Region(self._get())
            if first.size and first.address != second.address:
                raise UnfitError(
                    "has a function that returns a new copy each time, so a restore would not reach the program: "
                    "return the array itself, or also give a setter"
                )
            return first
        import numpy

        given = self._get()
        self._is_bytes = isinstance(given, bytes)
        value = _array_of(given)
        plain = not hasattr(given, "__array__") and isinstance(given, (int, float, complex, str, bytes, list, tuple))
        if plain and (was := _DESCRIPTION.match(saved)):
            value = numpy.zeros([int(extent) for extent in was[2].split(",") if extent], was[1])
        self._restored = value.copy("C") if restoring else None
        if restoring:
            return Region(self._restored)
        if value.flags.c_contiguous:
            return Region(value, read_only=True)
        if self._gathered is None or (self._gathered.shape, self._gathered.dtype) != (value.shape, value.dtype):
            self._gathered = numpy.empty_like(value, order="C")
        release()
        self._gathered[...] = value
        return Region(self._gathered)

    @property
    def has_setter(self) -> bool:
        return self._setter is not None

    def hand_back(self) -> None:
        """Gives the setter a copy of what a restore has filled, since it may keep the array, and others write to it."""
        assert self._setter is not None
        before = self._show()
        if self._is_bytes:  # indexing would drop the zeros at its end
            self._setter(sys.modules["numpy"].bytes_(self._restored.tobytes()))
        else:
            self._setter(self._restored.copy() if self._restored.ndim else self._restored[()])
        self._shown = shown = self._show()
        exact = shown == digest(self._restored)
        self._steady = exact or shown == self._show()  # a clock is not
        self._placed = exact or (self._steady and shown != before)  # or else the program is to put it there
        self._array = None
        with contextlib.suppress(UnfitError):
            array = self._get()
            self._array = array if 0 != address_of(array) == address_of(self._get()) else None

    def has_moved(self) -> bool | None:
        """Whether the getter has turned to another array since the setter's call, or None if that cannot be told."""
        with contextlib.suppress(UnfitError):
            return None if self._array is None else address_of(self._get()) != address_of(self._array)
        return None

    def is_undone(self) -> bool:
        """Whether the getter has stopped returning what its setter made of the saved value."""
        shown = self._show()
        return self._steady and shown != self._shown and shown != digest(self._restored)

    def may_overwrite(self, places: Iterable[Region]) -> bool:
        """Whether the getter's array lies in one of these, which a setter that fills in place would then change."""
        try:
            start = address_of(self._get())
        except UnfitError:
            return False
        end = start + self._restored.nbytes
        return any(place.address and place.address < end and start < place.address + place.size for place in places)

    def begin_restore(self) -> None:
        self._gathered = None  # leaves room for the setter's copy
        self.late_step = LateStep(self._getter)

    def restored_number(self) -> list[tuple[Callable[[], object], int]]:
        """The getter and its saved value, if the setter gets one whole number."""
        saved = self._restored
        return [(self._getter, int(saved))] if self._setter and not saved.ndim and saved.dtype.kind in "iu" else []

    def end_restore(self, step: int, numbers: list[tuple[Callable[[], object], int]]) -> None:
        self._restored = self._shown = self._array = None
        if self.late_step and self._placed:
            self.late_step.note_restore(step, numbers)

    def _show(self) -> bytes:
        """A digest of what the getter returns, or of no bytes while it cannot answer."""
        try:
            return digest(_array_of(self._get()))
        except UnfitError:
            return digest(())

    def _get(self) -> Any:
        try:
            return self._getter()
        except Exception as error:
            raise UnfitError(f"has a function that raised {error!r}") from error


class _Value:
    """What was restored for a function without a setter, and where it lies. Any setter may write there."""

    def __init__(self, name: str, source: Source, place: Region) -> None:
        self._name, self._source, self.place = name, source, place
        self._copy: bytes | None = None
        self._sum: int | None = None
        self.rescued = False  # from a place where a setter had changed it

    def guard(self, *, copy: bool) -> None:
        self._copy, self._sum = self.place.copy() if copy else None, self.place.checksum()

    def move(self) -> Move | None:
        """Where the value has to be written, if its function now points elsewhere. If not, a setter's change stays."""
        old = self.place
        try:
            self.place = new = self._source.region(False, lambda: None)
        except UnfitError as problem:
            raise UnfitError(f'region "{self._name}" {problem}') from problem.__cause__
        if (new.size, new.order) != (old.size, old.order):
            raise UnfitError(
                f'the restore has changed the size of region "{self._name}": restore what sets its size first'
            )
        if not new.size or new.address == old.address:
            return None
        whole = self._sum is None or self._sum == old.checksum()
        self.rescued |= not whole
        if not whole and self._copy is None:
            raise UnfitError(
                f'a setter has written over region "{self._name}", which is too large to be kept aside during a '
                "restore: have each setter change only its own value"
            )
        return Move(old if self._copy is None else self._copy, new)


def deliver(sources: dict[str, Source], filled: dict[str, Region], step: int) -> None:
    """Has every function return its restored value, though where it looks may depend on another, as in levels[now]."""
    setters = [source for source in sources.values() if source.has_setter]
    values = [_Value(name, source, filled[name]) for name, source in sources.items() if not source.has_setter]
    for source in sources.values():
        source.begin_restore()
    room = _SPARE_BYTES + 2 * sum(filled[name].size for name, source in sources.items() if source.has_setter)
    for value in sorted(values, key=lambda value: value.place.size) if setters else ():
        room -= value.place.size
        value.guard(copy=room >= 0)
    _settle(setters, values)
    if any(value.rescued for value in values):  # the change may have been meant, as when a setter fills a halo
        _settle(setters, values)
    numbers = [number for source in setters for number in source.restored_number()]
    for source in sources.values():
        source.end_restore(step, numbers)


def _settle(setters: list[Source], values: list[_Value]) -> None:
    def move() -> bool:
        moves = [move for value in values if (move := value.move())]
        move_all(moves)
        return bool(moves)

    def hand_back(sources: list[Source]) -> None:
        for source in sources:
            if source.may_overwrite(value.place for value in values):
                move()
            source.hand_back()

    places = [value.place for value in values]
    hand_back(setters)
    moved = any(old.address != value.place.address for old, value in zip(places, values))
    for _ in range(len(setters) + len(values) + 1):  # each turn settles at least one
        undone = [source for source in setters if source.is_undone()]
        moved = moved or any(s.has_moved() for s in setters) or any(s.has_moved() is None for s in undone)
        undone = undone if moved else []  # no setter has missed its array, so each change was meant
        hand_back(undone)
        if not move() and not undone:
            break
        moved = True


def _array_of(value: Any) -> Any:
    import numpy

    if isinstance(value, bytes):
        return numpy.frombuffer(value, f"S{len(value)}").reshape(()) if value else numpy.empty(0, "u1")
    try:
        array = numpy.asanyarray(value)
    except Exception as error:
        raise UnfitError(f"has a function whose result is no array: {error!r}") from error
    if _hides_mask(value):
        raise UnfitError("has a function whose result would change in an array, which has no place for its masks")
    if array.dtype.kind in "fcSU" and not _is_exact(value, array, whole=True):
        raise UnfitError(
            f"has a function whose result would change in an array of {array.dtype}: return a NumPy array of a type "
            "that holds it, such as uint64 for large integers, or uint8 for bytes"
        )
    return array


def _hides_mask(value: Any) -> bool:
    """Whether a list holds masked values, at any depth."""
    masked = sys.modules.get("numpy.ma")
    parts = value if isinstance(value, _LISTS) else ()
    while masked and parts:
        kinds = set(map(type, parts))
        has_masks = any(issubclass(kind, masked.MaskedArray) for kind in kinds)
        if has_masks and any(1 in masked.getmask(part).tobytes() for part in parts):
            return True
        lists = {kind for kind in kinds if issubclass(kind, _LISTS)}
        parts = [item for part in parts if type(part) in lists for item in part] if lists else ()
    return False


def _is_exact(value: Any, array: Any, *, whole: bool = False) -> bool:
    """Whether NumPy's guess at one type for all of a value has kept every part of it."""
    import numpy

    if isinstance(value, (int, float, complex, str, bytes)):
        return bool(array.item() == value or value != value)
    if not hasattr(value, "__array__") and isinstance(value, Sequence) and not isinstance(value, memoryview):
        floats = array.dtype == float and set(map(type, value)) == {float}
        return floats or all(_is_exact(part, array[i, ...]) for i, part in enumerate(value))
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(value, pandas.DataFrame):  # each column has its own type
        return all(_is_exact(column, array[:, i]) for i, (_, column) in enumerate(value.items()))
    if whole:  # it has chosen the type itself, and might make another copy if it were asked again
        return True
    own = numpy.asarray(value)
    return own.dtype == array.dtype or bool(numpy.all((array.real.astype(own.dtype) == own.real) | (own != own)))

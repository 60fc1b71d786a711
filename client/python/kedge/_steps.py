"""Notices a function such as `lambda: levels[step % 2]`, whose step is set only once the restore has returned.

The restore has then filled another array than the program goes on with. Nothing shows that until the next checkpoint
call tells which variable counts the steps.
"""

from __future__ import annotations

import contextlib
import functools
import inspect
import numbers
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from ._region import address_of

_DEPTH = 3


class _Counter(NamedTuple):
    key: tuple[int, str]  # the identity of what holds it, and its name there
    get: Callable[[], Any]
    set: Callable[[Any], None]


class LateStep:
    """What a function read when a restore asked it, and where it pointed."""

    def __init__(self, function: Callable[[], object]) -> None:
        """Is made before any setter is called."""
        self._function = function
        self._before: list[tuple[_Counter, int]] = []
        self._unset: list[tuple[_Counter, int]] = []
        self._numbers: list[tuple[Callable[[], object], int]] = []
        self._step = self._filled = 0
        with contextlib.suppress(Exception):  # nothing that the program holds may fail its restore here
            self._before = [(c, c.get()) for c in _counters(function)]

    def note_restore(self, step: int, numbers: list[tuple[Callable[[], object], int]]) -> None:
        """numbers has the getter and the saved value of each whole number that is protected with a setter."""
        self._step, self._numbers = step, numbers
        with contextlib.suppress(Exception):
            changed = {c.key for c, value in self._before if c.get() != value}
            untouched = (c for c in _counters(self._function) if c.key not in changed)
            # One that the program has set may be a step ahead or behind.
            self._unset = [(c, c.get()) for c in untouched if int(c.get()) < step - 1]
            self._filled = address_of(self._function()) if self._unset else 0

    def has_misled(self, step: int) -> bool:
        """Whether a variable that holds this step would have led the restore to another array, had it been set."""
        for counter, then in self._unset:
            with contextlib.suppress(Exception):  # a function that cannot answer proves nothing
                is_step = self._filled and counter.get() == step
                if is_step and self._leads_elsewhere(counter, then) and not self._was_saved_as(counter, then):
                    return True
        return False

    def _leads_elsewhere(self, counter: _Counter, then: int) -> bool:
        array = _asked_at(self._function, counter, then)  # is held, so that no new one can get its address
        if address_of(array) != address_of(_asked_at(self._function, counter, then)):
            return False  # it returns copies
        return address_of(_asked_at(self._function, counter, self._step)) not in (address_of(array), self._filled)

    def _was_saved_as(self, counter: _Counter, then: int) -> bool:
        """Whether the variable is protected itself, and already had its saved value."""
        for getter, saved in self._numbers:
            with contextlib.suppress(Exception):
                if saved == then and all(_asked_at(getter, counter, value) == value for value in (self._step, then)):
                    return True
        return False


def _asked_at(function: Callable[[], object], counter: _Counter, value: int) -> object:
    now = counter.get()
    counter.set(value)
    try:
        return function()
    finally:
        counter.set(now)


def _counters(function: Any) -> Iterator[_Counter]:
    """The whole numbers that a function's own code names: variables, and their attributes and keys."""
    holders = [function.__self__] if isinstance(function, types.MethodType) else []
    function = function.__func__ if holders else function
    if not isinstance(function, types.FunctionType):
        return
    words = {word for word in function.__code__.co_names + function.__code__.co_consts if isinstance(word, str)}
    holders += function.__globals__, *(function.__defaults__ or ())
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # it is empty
            holders.append(cell.cell_contents)
            if _is_whole(cell.cell_contents):
                verbs = (functools.partial(verb, cell, "cell_contents") for verb in (getattr, setattr))
                yield _Counter((id(cell), ""), *verbs)
    for _ in range(_DEPTH):
        tables, holders = [_table(holder) for holder in holders], []
        for table in tables:
            for word in words & table.keys():
                holders.append(table[word])
                if _is_whole(table[word]):
                    verbs = (functools.partial(verb, word) for verb in (table.get, table.__setitem__))
                    yield _Counter((id(table), word), *verbs)


def _is_whole(value: object) -> bool:
    """NumPy's durations pass for integers too, but are no index."""
    return issubclass(type(value), numbers.Integral) and hasattr(value, "__index__")


def _table(holder: Any) -> dict[Any, Any]:
    table = holder if type(holder) is dict else inspect.getattr_static(holder, "__dict__", None) and vars(holder)
    return table if type(table) is dict else {}

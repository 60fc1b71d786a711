"""A region that is found through a function."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from ._region import Region, UnfitError


class Source:
    """A getter, and the setter through which a restore goes if there is one."""

    def __init__(self, getter: Callable[[], object], setter: Callable[[Any], object] | None) -> None:
        self._getter, self._setter = getter, setter
        self._gathered: Any = None  # is used again, so that a checkpoint touches no new pages
        self._restored: Any = None

    def region(self, restoring: bool, release: Callable[[], None]) -> Region:
        """The memory to save, or to restore into. release makes the last one safe to change."""
        if self._setter is None:
            first, second = Region(self._get()), Region(self._get())
            if first.size and first.address != second.address:
                raise UnfitError(
                    "has a function that returns a new copy each time, so a restore would not reach the program: "
                    "return the array itself, or also give a setter"
                )
            return first
        import numpy

        value = self._get(numpy.asanyarray)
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

    def hand_back(self) -> None:
        """Gives the program what a restore has filled."""
        if self._setter is not None:
            restored, self._restored = self._restored, None
            self._setter(restored if restored.ndim else restored[()])

    def _get(self, convert: Callable[[Any], Any] = lambda value: value) -> Any:
        try:
            return convert(self._getter())
        except Exception as error:
            raise UnfitError(f"has a function that raised {error!r}") from error

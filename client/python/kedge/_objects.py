"""Lists the objects that the collector knows."""

from __future__ import annotations

import gc
import itertools
import operator
import sys
from collections.abc import Iterator
from typing import Any


def instances_of(kind: type, *generation: int, newest: int = 0) -> Iterator[Any]:
    """Give this to list, which then runs no Python code, and lets go of all other objects before it returns.

    Another thread could not resize a tuple while that is listed, and a file that stayed listed would not be closed.
    The kind must be no abstract class.
    """
    lists = map(operator.itemgetter(slice(-newest, None)), itertools.starmap(gc.get_objects, [generation]))
    # Each comes once as itself, and once for its type. A tee would store itself, and isinstance runs a proxy's code.
    twice: Iterator[Any] = itertools.chain.from_iterable(
        map(itertools.repeat, itertools.chain.from_iterable(lists), itertools.repeat(2))
    )
    return itertools.compress(twice, map(kind.__subclasscheck__, map(type, twice)))


def frozen_instances_of(*kinds: type) -> list[Any]:
    """The collector does not list what gc.freeze has taken, so this walks from the modules and the frames."""
    level: list[Any] = [sys.modules]
    frame: Any
    for frame in sys._current_frames().values():
        while frame:
            if frame.f_code is not frozen_instances_of.__code__:
                level += frame.f_globals, *frame.f_locals.values()
            frame = frame.f_back
    seen: dict[int, Any] = {}
    while level:
        new = {id(each): each for each in filter(gc.is_tracked, level) if id(each) not in seen}
        seen.update(new)
        level = gc.get_referents(*new.values())
    return [each for each in seen.values() if issubclass(type(each), kinds)]

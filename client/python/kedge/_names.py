"""Notices that a program has exchanged arrays that it protected as they are, as `u, v = v, u` does.

A new launch gives each array the names that it had at the restore. So a checkpoint that is taken
while the arrays have each other's names would come back exchanged.
"""

from __future__ import annotations

import bisect
import collections
import inspect
import itertools
import sys
import types
from collections.abc import Hashable, Iterable, Iterator
from typing import Any, NamedTuple, TypeVar

from ._code import globals_used, next_sources

# A restore searches widely. A checkpoint looks up the names that it noted, and has time for little else.
_DEPTH, _MOST_PER_CONTAINER, _MOST_IN_RESTORE, _MOST_IN_PAUSE = 4, 1000, 200_000, 5000
_PLAIN = frozenset((bool, int, float, complex, str, bytes, type(None), types.FunctionType, types.BuiltinFunctionType))
_CONTAINERS = dict, list, tuple, collections.deque

Name = tuple[Hashable, ...]  # of a scope or an object, then the variables, attributes and keys that lead on from it
_Holders = dict[Name, set[Name]]  # where a scope, an object or one of their variables leads
_Keys = dict[Name, set[Hashable]]  # the attributes and keys by which longer names go on from a name
_Node = TypeVar("_Node")


class _Memory(NamedTuple):
    address: int
    size: int

    def has(self, address: int) -> bool:
        return self.address <= address < self.address + self.size

    def has_any(self, ordered: list[int]) -> bool:
        return bisect.bisect_left(ordered, self.address) < bisect.bisect_left(ordered, self.address + self.size)


class Names:
    """What the calling program's variables, attributes and items name, and which regions that was true of."""

    def __init__(
        self, regions: dict[str, int], ignored: object, last: Names | None = None, *, briefly: bool = False
    ) -> None:
        self.regions = regions  # their addresses
        self._ignored = id(ignored)
        most = _MOST_IN_PAUSE if briefly else _MOST_IN_RESTORE
        known: _Keys = last._keys if last else {}
        found, objects, _ = _search(self._ignored, known, set(), most) if regions else ({}, {}, {})
        # Only an array of the same size can take the place of a protected one.
        addresses = sorted(regions.values())
        held = {memory for memory in found.values() if memory.has_any(addresses)}
        sizes = {memory.size for memory in held}
        others = (name for name, memory in found.items() if memory.size in sizes and memory not in held)
        self._before = {name: memory for name, memory in found.items() if memory in held}
        self._leads = set(_keys_of(self._before))
        self._before.update((name, found[name]) for name in itertools.islice(others, _MOST_IN_PAUSE))
        self._keys: _Keys = _keys_of(self._before)
        self._objects = {name: identity for name, identity in objects.items() if (identity,) in self._keys}

    def exchanged(self) -> str | None:
        """A region whose array has traded names with another since this was made."""
        if not self.regions:
            return None
        now, objects, holders = _search(self._ignored, self._keys, self._leads, _MOST_IN_PAUSE)
        # The search enters an object under its nearest name only, which may be an alias that is new.
        for name in self._before.keys() - now.keys():
            for length in range(2, len(name)):
                if memory := now.get((objects.get(name[:length]), *name[length:])):
                    now[name] = memory
        changes: dict[_Memory, set[_Memory]] = collections.defaultdict(set)
        kept, gained = set[_Memory](), set[_Memory]()
        for name, memory in now.items():
            before = self._before.get(name)
            (kept if before == memory else gained).add(memory)
            if before and before != memory and before.size == memory.size:
                changes[before].add(memory)
        for memory, successors in changes.items():
            # One name that moves may be a loop's variable. It takes a ring of them, or else all of an
            # array's names going to one that is not protected, while the array gets another name.
            replaced = memory in gained and memory not in kept and not any(map(self._region_in, successors))
            region = self._region_in(memory) if replaced or memory in _reached(changes, memory) else None
            if not region or self._is_anchored(region, now, holders):
                continue
            if not self._is_worked_out(region, {**now, **objects}):
                return region
        return None

    def _is_worked_out(self, region: str, now: dict[Name, object]) -> bool:
        """Whether all that has moved is variables that will be assigned from a lasting name before their next use."""
        address = self.regions[region]
        before: dict[Name, object] = {name: memory for name, memory in self._before.items() if memory.has(address)}
        owners = {name[0] for name in before}
        before.update((name, identity) for name, identity in self._objects.items() if identity in owners)
        moved = {name[:2] for name in before if name in now and now[name] != before[name]}
        lasting = {name[:2] for name in before if now.get(name) == before[name]} - moved
        places = set(before.values())
        carriers = {name[:2] for name in now if now[name] in places} - moved - lasting
        frames = {_scope(frame): frame for frame in _frames()}
        for scope, variable in moved:
            if not (frame := frames.get(scope)):
                return False
            homes = scope, id(frame.f_globals)
            anchors, stale = ({name for home, name in names if home in homes} for names in (lasting, carriers))
            sources = next_sources(frame.f_code, frame.f_lasti, variable)
            if not sources or not all(anchors & read and not stale & read for read in sources):
                return False
        return True

    def _is_anchored(self, region: str, now: dict[Name, _Memory], holders: _Holders) -> bool:
        """Whether the names that moved are mere aliases, such as `old` and `new` for arrays that keep their own."""
        address = self.regions[region]
        before = {name for name, memory in self._before.items() if memory.has(address) and name in now}
        after = {name for name, memory in now.items() if memory.has(address)}
        # Only a name's last word counts, since an attribute stays with its object when objects trade names.
        lost = {name[-1] for name in before - after}
        held = {name for name in after if (name in before or name[-1] == region) and name[-1] not in lost}
        # Code can work aliases out only from names that it can reach, and its caller's are not among them.
        anchors = {start for name in held for start in _starts(name)}
        movers = {name[:1] for name in before - after}
        return region not in lost and all(anchors & {mover, *_reached(holders, mover)} for mover in movers)

    def _region_in(self, memory: _Memory) -> str | None:
        return next((name for name, address in self.regions.items() if memory.has(address)), None)


def _keys_of(names: Iterable[Name]) -> _Keys:
    keys: _Keys = {}
    for name in names:
        for length in range(1, len(name)):
            keys.setdefault(name[:length], set()).add(name[length])
    return keys


def _starts(name: Name) -> tuple[Name, Name]:
    """A name's scope or object, and its variable there, which is all that a function reaches of its module."""
    return name[:1], name[:2]


def _reached(edges: dict[_Node, set[_Node]], start: _Node) -> set[_Node]:
    seen, waiting = set(), list(edges.get(start, ()))
    while waiting:
        if (node := waiting.pop()) not in seen:
            seen.add(node)
            waiting.extend(edges.get(node, ()))
    return seen


def _search(
    ignored: int, known: _Keys, leads: set[Name], left: int
) -> tuple[dict[Name, _Memory], dict[Name, int], _Holders]:
    """Finds the arrays and objects that the calling frames can reach, nearest first. It keeps no reference to any.

    It looks at all of the frames' variables and known keys, then into the leads, and then at so many other values.
    """
    numpy, found, objects, visited = sys.modules["numpy"], {}, {}, {ignored, id(sys.modules)}
    holders: _Holders = collections.defaultdict(set)
    sure = collections.deque(([(scope,)], items, 1, False) for scope, items in _scopes(holders))
    near, waiting = type(sure)(), type(sure)()
    later = type(sure)()  # what modules and classes hold comes last, or NumPy's own would use the search up
    left_in_leads = _MOST_IN_PAUSE  # of arrays and objects, since a lead may have grown
    while sure or ((near or waiting or later) and left > 0):
        queue = sure or near or waiting or later
        if queue is later:
            left = min(left, _MOST_IN_PAUSE)
        is_lead = queue is near and left_in_leads > 0
        cost = 0 if queue is sure or is_lead else 1
        names, items, depth, in_module = queue.popleft()
        for key, value in items:
            left -= cost
            kind = type(value)
            if kind in _PLAIN:
                continue
            left_in_leads -= is_lead
            own: list[Any] = [(*name, key) for name in names]
            if issubclass(kind, numpy.ndarray) and numpy.asarray(value).dtype != object:
                array = numpy.asarray(value)
                if array.flags.forc and array.size:
                    found.update(dict.fromkeys(own, _Memory(array.ctypes.data, array.nbytes)))
                continue
            if not issubclass(kind, _CONTAINERS):
                objects.update(dict.fromkeys(own, id(value)))
                for start in itertools.chain.from_iterable(map(_starts, own)):
                    holders[start].add((id(value),))
            if depth < _DEPTH and id(value) not in visited:
                if not issubclass(kind, _CONTAINERS):
                    visited.add(id(value))
                    own.append((id(value),))  # another function may know the object by another name
                inside = in_module or issubclass(kind, (types.ModuleType, type))
                keys = {key for name in own for key in known.get(name, ())}
                if keys:
                    sure.append((own, _items_at(keys, value), depth + 1, inside))
                queue = near if not leads.isdisjoint(own) else later if in_module else waiting
                queue.append((own, _items_besides(keys, value), depth + 1, inside))
    return found, objects, holders


def _items_at(keys: set[Hashable], holder: object) -> Iterator[tuple[Hashable, object]]:
    return itertools.islice((item for item in _items(holder) if item[0] in keys), len(keys))


def _items_besides(keys: set[Hashable], holder: object) -> Iterator[tuple[Hashable, object]]:
    return (item for item in _items(holder) if item[0] not in keys)


def _frames() -> Iterator[types.FrameType]:
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_globals.get("__package__") != __package__:
            yield frame


def _scope(frame: types.FrameType) -> Hashable:
    """Where the frame's own variables are. It is None for the body of a class."""
    if frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        return id(frame), frame.f_code
    return id(frame.f_globals) if frame.f_locals is frame.f_globals else None


def _scopes(holders: _Holders) -> Iterator[tuple[Hashable, Iterable[tuple[Hashable, object]]]]:
    modules = set()
    for frame in _frames():
        if frame.f_code.co_flags & inspect.CO_OPTIMIZED:
            scope = _scope(frame)
            holders[(scope,)] = {(id(frame.f_globals), name) for name in globals_used(frame.f_code)}
            yield scope, _locals(frame)
        if id(frame.f_globals) not in modules:
            modules.add(id(frame.f_globals))
            yield id(frame.f_globals), list(frame.f_globals.items())


def _locals(frame: types.FrameType) -> list[tuple[Hashable, object]]:
    variables, unshared = frame.f_locals, dict[str, object]()
    items: list[tuple[Hashable, object]] = list(variables.items())
    # Before Python 3.13 the frame keeps this copy, which would keep alive all that the program lets go of.
    if isinstance(variables, dict) and sys.getrefcount(variables) == sys.getrefcount(unshared) + 1:
        code = frame.f_code
        for name in code.co_varnames + code.co_cellvars + code.co_freevars:
            variables.pop(name, None)
    return items


def _items(holder: Any) -> Iterator[tuple[Hashable, object]]:
    """What an object holds, without running any code of the program's."""
    kind = type(holder)
    items: Iterable[tuple[Any, object]]
    try:
        if issubclass(kind, dict):
            items = itertools.islice(dict.items(holder), _MOST_PER_CONTAINER)
        elif base := next((base for base in (list, tuple, collections.deque) if issubclass(kind, base)), None):
            items = zip(range(_MOST_PER_CONTAINER), vars(base)["__iter__"](holder))
        elif issubclass(kind, (numpy := sys.modules["numpy"]).ndarray):
            items = zip(range(_MOST_PER_CONTAINER), numpy.asarray(holder).flat)
        else:
            items = _attributes(holder)
        taken = list(items)
    except RuntimeError:  # another thread is changing it
        return
    yield from ((key, value) for key, value in taken if type(key) in (str, int, tuple))


def _attributes(holder: object) -> Iterator[tuple[str, object]]:
    for kind in type(holder).__mro__:
        own = vars(kind)
        if type(own.get("__dict__")) in (types.GetSetDescriptorType, types.MemberDescriptorType):
            yield from own["__dict__"].__get__(holder).items()
        for name, slot in own.items() if "__slots__" in own else ():
            if type(slot) is types.MemberDescriptorType:
                try:
                    yield name, slot.__get__(holder)
                except AttributeError:  # the slot is empty
                    continue

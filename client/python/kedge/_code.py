"""What the calling program's code does with its variables."""

from __future__ import annotations

import dis
import functools
import itertools
import types
from collections.abc import Hashable

_ENDS = "JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_ABSOLUTE", "RETURN_", "RAISE_", "RERAISE"
_READS = "LOAD_FAST", "LOAD_NAME", "LOAD_GLOBAL", "LOAD_DEREF", "LOAD_CLOSURE"


@functools.lru_cache
def globals_used(code: types.CodeType) -> frozenset[str]:
    """Those of the functions and generators inside it too. co_names will not do, since it includes attributes."""
    own = frozenset(i.argval for i in dis.get_instructions(code) if i.opname == "LOAD_GLOBAL")
    return own.union(*(globals_used(inner) for inner in code.co_consts if isinstance(inner, types.CodeType)))


@functools.lru_cache
def next_sources(code: types.CodeType, after: int, variable: Hashable) -> tuple[frozenset[str], ...]:
    """What each assignment reads that can be the variable's next after an offset. Empty if it may be used first."""
    if variable in code.co_cellvars + code.co_freevars or variable in globals_used(code):
        return ()  # another function may use it at any time
    steps = [i for i in dis.get_instructions(code) if i.opname != "EXTENDED_ARG" or i.is_jump_target]
    index = {step.offset: n for n, step in enumerate(steps)}
    start = sum(step.offset <= after for step in steps)
    if variable in _read_for(steps[:start]):
        return ()  # the call that is under way has it, and may hand it back
    waiting, seen, sources = [start], {len(steps)}, []
    while waiting:
        if (n := waiting.pop()) in seen:
            continue
        seen.add(n)
        step = steps[n]
        if access := _access(step, variable):
            if access == "STORE":
                sources.append(_read_for(steps[:n]))
                continue
            # A test for None does not tell one array from another.
            if not steps[n + 1].opname.endswith("_NONE"):
                return ()
        if step.opcode in dis.hasjrel or step.opcode in dis.hasjabs:
            waiting.append(index[step.argval])
        if not step.opname.startswith(_ENDS):
            waiting.append(n + 1)
    return tuple(sources)


def _read_for(earlier: list[dis.Instruction]) -> frozenset[str]:
    """The variables that were read for the value which these instructions leave to be assigned."""
    read = set[str]()
    for step in itertools.dropwhile(lambda step: step.opname.startswith("STORE_"), reversed(earlier)):
        if step.opname.startswith(("STORE_", "POP_TOP", "FOR_ITER")):
            break
        if isinstance(step.argval, types.CodeType):
            read |= globals_used(step.argval)
        elif step.opname.startswith(_READS):
            read.update(_names(step))
    return frozenset(read)


def _names(step: dis.Instruction) -> tuple[str, ...]:
    """From Python 3.13, one instruction may deal with two variables."""
    return step.argval if isinstance(step.argval, tuple) else (step.argval,)


def _access(step: dis.Instruction, variable: Hashable) -> str | None:
    """The first thing that an instruction does to a variable."""
    if step.opcode not in dis.haslocal and step.opname not in ("LOAD_NAME", "STORE_NAME", "DELETE_NAME"):
        return None
    verbs = (word for word in step.opname.split("_") if word in ("LOAD", "STORE", "DELETE"))
    return next((verb for verb, name in zip(verbs, _names(step)) if name == variable), None)

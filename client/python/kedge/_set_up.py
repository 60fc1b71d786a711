"""A set-up that a relaunch after a fault need not repeat."""

from __future__ import annotations

import ctypes
import hashlib
import os
import stat
import sys
import time
import zipimport
from collections.abc import Callable, Mapping
from importlib.machinery import SourceFileLoader, SourcelessFileLoader
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from . import _core, _fields, _loads
from ._errors import InvalidError
from ._handle import Handle
from ._objects import frozen_instances_of, instances_of
from ._place import Block, Same
from ._saved import Saved


class SetUps:
    """A client's. To the core, the program is the interpreter, so these add the modules that are not part of that."""

    def __init__(self, handle: Handle) -> None:
        self._handle, self._lib = handle, _core.library()
        self._under_way = False  # the core would take an inner set-up with the same key for the outer one's end
        self._summed: set[str] | None = None  # the modules that were loaded when the first one began
        self._sum, self._why_unsummed = "", ""

    def run(self, key: str, compute: Callable[[], Mapping[str, object]], flags: int) -> dict[str, Any]:
        handle, lib, code = self._handle, self._lib, ctypes.c_int()
        if not isinstance(key, str):
            raise InvalidError(f"the key is a {type(key).__name__}; give a string")
        if self._under_way:
            raise InvalidError("a set-up is under way; begin the next one after it has returned")
        if self._summed is None:
            self._summed = _own_modules()
            try:
                self._sum = _sum_of(self._summed)
            except _UnsummedError as error:  # no memo has the empty sum
                self._why_unsummed = str(error)
        whole_key = _core.text(f"{self._sum} {_loads.sum_by_path()} {key}")
        if not lib.kedge_setting_up(handle, whole_key, flags, code):
            handle.check(code.value)
        self._under_way = True
        try:
            values = self._recall() if lib.kedge_is_loading(handle) else self._remember(compute, self._summed)
        except BaseException as error:
            lib.kedge_cancel(handle, _core.reason(f"the program raised {error!r} during its set-up"))
            raise
        finally:
            self._under_way = False
            lib.kedge_setting_up(handle, whole_key, flags, code)
        handle.check(code.value)
        return values

    def _recall(self) -> dict[str, Any]:
        saved = Saved(self._handle, 0, 0)
        return {name: saved[name] for name in saved}

    def _remember(self, compute: Callable[[], Mapping[str, object]], summed: set[str]) -> dict[str, Any]:
        with _loads.listing() as loaded:
            values = compute()
        if isinstance(values, Mapping) and any(isinstance(value, (Block, Same)) for value in values.values()):
            raise InvalidError("a set-up serves only the same ranks; give its values without Block or Same")
        if self._why_unsummed:
            self._lib.kedge_set_up_unsummed(self._handle, _core.reason(self._why_unsummed))
        fields = _fields.of_state(values)
        self._handle.check(self._lib.kedge_packed_fields(self._handle, fields.pack()))
        for file in sorted((_own_modules() | loaded) - summed):
            self._lib.kedge_set_up_loaded(self._handle, _core.text(file))
        return dict(values)


class _UnsummedError(Exception):
    """Nothing shows which code a module was loaded from."""


def _is_python(file: str, loader: object) -> bool:
    return file.endswith((".py", ".pyc")) or issubclass(type(loader), (SourceFileLoader, SourcelessFileLoader))


def _namespaces() -> list[dict[str, Any]]:
    """A module that is loaded by its path need not be in sys.modules, and its functions may outlive it."""
    modules = list(instances_of(ModuleType))
    frozen = [] if any(module is os for module in modules) else frozen_instances_of(ModuleType, FunctionType)
    functions = [*list(instances_of(FunctionType)), *(each for each in frozen if type(each) is FunctionType)]
    found = {id(function.__globals__): function.__globals__ for function in functions}
    found = {  # runpy leaves no spec, and a name that may be relative to an earlier directory
        key: members
        for key, members in found.items()
        if members.get("__spec__") is not None or os.path.isabs(str(members.get("__file__")))
    }
    for module in [*list(sys.modules.values()), *modules, *frozen]:
        if issubclass(type(module), ModuleType):
            members = object.__getattribute__(module, "__dict__") or {}  # a plain look would load a lazy one
            if type(module) is ModuleType or os.path.isabs(str(members.get("__file__"))):
                found[id(members)] = members
    return list(found.values())


def _own_modules() -> set[str]:
    """Returns their files, or the archives that hold them."""
    if "KEDGE_MEMO" not in os.environ:  # nothing is remembered
        return set()
    files, main = _loads.imported(), getattr(sys.modules.get("__main__"), "__dict__", None)
    for members in _namespaces():
        file, loader = members.get("__file__"), members.get("__loader__")
        if isinstance(file, str) and (members is main or (_is_python(file, loader) and _loads.is_own(file))):
            files.add(loader.archive if isinstance(loader, zipimport.zipimporter) else file)
    return files


def _process_began() -> float:
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


def _last_replaced(path: Path) -> float:
    """A new version may have been moved there, or come with a new link or directory on the way."""
    info = path.lstat()
    if stat.S_ISDIR(info.st_mode) and info.st_ctime_ns == info.st_mtime_ns:  # only its entries have changed
        return 0
    return info.st_ctime + (info.st_ctime_ns % 10**9 == 0)  # Lustre keeps whole seconds


def _sum_of(files: set[str]) -> str:
    total, paths = hashlib.sha256(), [Path(file) for file in sorted(files)]
    try:
        for path in paths:
            total.update(hashlib.sha256(path.read_bytes()).digest())
        ways = {way for path in paths for way in (path.absolute(), path.resolve())}
        began = _process_began() if paths else 0
        for part in ways.union(*(way.parents for way in ways)):
            if _last_replaced(part) >= began:
                raise _UnsummedError(f"{part} has changed since the process began, perhaps after its import")
    except OSError as error:
        raise _UnsummedError(f"its code cannot be read: {error}") from error
    return total.hexdigest()

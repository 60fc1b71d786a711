"""A set-up that a relaunch after a fault need not repeat."""

from __future__ import annotations

import ctypes
import hashlib
import os
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from . import _core, _fields
from ._errors import InvalidError
from ._handle import Handle
from ._place import Block, Same
from ._saved import Saved


class SetUps:
    """A client's. To the core, the program is the interpreter, so these add the modules that are not part of that."""

    def __init__(self, handle: Handle) -> None:
        self._handle, self._lib = handle, _core.library()
        self._under_way = False  # the core would take an inner set-up for the outer one's end
        self._summed: set[str] | None = None  # the modules that were loaded when the first one began
        self._sum = ""

    def run(self, key: str, compute: Callable[[], Mapping[str, object]], flags: int) -> dict[str, Any]:
        handle, lib, code = self._handle, self._lib, ctypes.c_int()
        if not isinstance(key, str):
            raise InvalidError(f"the key is a {type(key).__name__}; give a string")
        if self._under_way:
            raise InvalidError("a set-up is under way; begin the next one after it has returned")
        if self._summed is None:
            self._summed = _own_modules()
            self._sum = _sum_of(self._summed)
        whole_key = _core.text(f"{self._sum} {key}")
        if not lib.kedge_setting_up(handle, whole_key, flags, code):
            handle.check(code.value)
        self._under_way = True
        try:
            values = self._recall() if lib.kedge_is_loading(handle) else self._remember(compute(), self._summed)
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

    def _remember(self, values: Mapping[str, object], summed: set[str]) -> dict[str, Any]:
        if isinstance(values, Mapping) and any(isinstance(value, (Block, Same)) for value in values.values()):
            raise InvalidError("a set-up serves only the same ranks; give its values without Block or Same")
        fields = _fields.of_state(values)
        self._handle.check(self._lib.kedge_packed_fields(self._handle, fields.pack()))
        for file in sorted(_own_modules() - summed):
            self._lib.kedge_set_up_loaded(self._handle, _core.text(file))
        return dict(values)


def _own_modules() -> set[str]:
    if "KEDGE_MEMO" not in os.environ:  # nothing is remembered
        return set()
    installed = tuple(os.path.join(prefix, "lib") for prefix in (sys.prefix, sys.base_prefix))
    modules = (m for m in list(sys.modules.values()) if type(m) is type(sys))  # a look would load a lazy one
    files = {str(vars(module).get("__file__")) for module in modules}
    own = {file for file in files if file.endswith(".py") and not file.startswith(installed)}
    return own | {str(getattr(sys.modules.get("__main__"), "__file__", ""))}


def _sum_of(files: set[str]) -> str:
    total = hashlib.sha256()
    for file in sorted(files):
        try:
            total.update(hashlib.sha256(Path(file).read_bytes()).digest())
        except OSError:  # as in an archive
            total.update(os.fsencode(file))
    return total.hexdigest()

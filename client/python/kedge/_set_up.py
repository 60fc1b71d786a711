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

_under_way: set[int | None] = set()  # by handle, since the core would take an inner set-up for the outer one's end


def run(handle: Handle, key: str, compute: Callable[[], Mapping[str, object]], flags: int) -> dict[str, Any]:
    lib, code, identity = _core.library(), ctypes.c_int(), handle.value
    if not isinstance(key, str):
        raise InvalidError(f"the key is a {type(key).__name__}; give a string")
    if identity in _under_way:
        raise InvalidError("a set-up is under way; begin the next one after it has returned")
    whole_key = _core.text(f"{_sum_of_sources()} {key}")
    if not lib.kedge_setting_up(handle, whole_key, flags, code):
        handle.check(code.value)
    _under_way.add(identity)
    try:
        values = _recall(handle) if lib.kedge_is_loading(handle) else _remember(handle, compute())
    except BaseException as error:
        lib.kedge_cancel(handle, _core.reason(f"the program raised {error!r} during its set-up"))
        raise
    finally:
        _under_way.discard(identity)
        lib.kedge_setting_up(handle, whole_key, flags, code)
    handle.check(code.value)
    return values


def _recall(handle: Handle) -> dict[str, Any]:
    saved = Saved(handle, 0, 0)
    return {name: saved[name] for name in saved}


def _remember(handle: Handle, values: Mapping[str, object]) -> dict[str, Any]:
    if isinstance(values, Mapping) and any(isinstance(value, (Block, Same)) for value in values.values()):
        raise InvalidError("a set-up serves only the same ranks; give its values without Block or Same")
    fields = _fields.of_state(values)
    handle.check(_core.library().kedge_packed_fields(handle, fields.pack()))
    return dict(values)


def _sum_of_sources() -> str:
    """To the core, the program is the interpreter. So this adds the modules that are not installed with that."""
    if "KEDGE_MEMO" not in os.environ:
        return ""
    installed = tuple(os.path.join(prefix, "lib") for prefix in (sys.prefix, sys.base_prefix))
    modules = (m for m in list(sys.modules.values()) if type(m) is type(sys))  # a look would load a lazy one
    files = {str(vars(module).get("__file__")) for module in modules}
    own = {file for file in files if file.endswith(".py") and not file.startswith(installed)}
    total = hashlib.sha256()
    for file in sorted(own | {str(getattr(sys.modules.get("__main__"), "__file__", ""))}):
        try:
            total.update(hashlib.sha256(Path(file).read_bytes()).digest())
        except OSError:  # as in an archive
            total.update(os.fsencode(file))
    return total.hexdigest()

"""The core's kedge_t, and its results as exceptions."""

from __future__ import annotations

import ctypes
import itertools
import os
from typing import NamedTuple

from . import _core
from ._errors import BY_CODE, NoCheckpointError


class Entry(NamedTuple):
    """A field or a file of a checkpoint."""

    name: str
    size: int
    is_file: bool


class Handle(ctypes.c_void_p):
    def check(self, code: int) -> None:
        if code:
            raise BY_CODE[code](self.message())

    def found(self, code: int) -> bool:
        """Checks a result that may be KEDGE_NONE."""
        if code == NoCheckpointError.code:
            return False
        self.check(code)
        return True

    def message(self) -> str:
        if not self.value:
            return "the client is closed; open a new one"
        message: bytes = _core.library().kedge_error(self)
        return message.decode(errors="replace")

    def entries(self) -> list[Entry]:
        entries = []
        name, size, is_file = ctypes.c_char_p(), ctypes.c_size_t(), ctypes.c_int()
        for index in itertools.count():
            if not self.found(_core.library().kedge_saved_entry(self, index, name, size, is_file)):
                break
            entries.append(Entry(os.fsdecode(name.value or b""), size.value, bool(is_file.value)))
        return entries

    def close(self, lent: list[object]) -> int:
        """lent is what the core may still be copying from."""
        code: int = _core.library().kedge_close(self)
        self.value = None
        lent.clear()
        return code

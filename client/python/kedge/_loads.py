"""Notes the code that Python's file loaders fetch, from `import kedge` on.

A module may be freed before a set-up looks for it. An audit hook would slow every call of `id`.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import re
import sys
from collections.abc import Callable, Iterator
from importlib.machinery import SourceFileLoader, SourcelessFileLoader
from pathlib import Path
from typing import Any

_PREFIXES = "|".join(re.escape(prefix.rstrip("/")) for prefix in (sys.prefix, sys.base_prefix))
_INSTALLED = re.compile(rf"({_PREFIXES})/lib(64)?/python\d[^/]*/")

_imported: set[str] = set()  # the files of modules that were in sys.modules as they loaded
_by_path: dict[bytes, None] = {}  # the sums of the others, in order, taken at once, since such a file may be temporary
_listings: list[set[str]] = []  # while a set-up computes, loads go there instead, since a recall leaves them out


def is_own(file: str) -> bool:
    """Whether a file is not installed with the interpreter."""
    return not _INSTALLED.match(file)


def imported() -> set[str]:
    """Returns files that the caller has to sum."""
    return set(_imported)


def sum_by_path() -> str:
    return hashlib.sha256(b"".join(list(_by_path))).hexdigest()


@contextlib.contextmanager
def listing() -> Iterator[set[str]]:
    """Gives the files that are loaded meanwhile."""
    _listings.append(set())
    try:
        yield _listings[-1]
    finally:
        _listings.pop()


def _sum_of(file: str) -> bytes:
    with contextlib.suppress(OSError):
        if Path(file).is_file():  # to read a pipe would empty it
            return hashlib.sha256(Path(file).read_bytes()).digest()
    return os.urandom(32)  # no other launch has that sum


def _noting(get_code: Callable[[Any, str], Any]) -> Callable[[Any, str], Any]:
    def noted(loader: Any, fullname: str) -> Any:
        file = os.path.abspath(loader.path)
        if not is_own(file):
            return get_code(loader, fullname)
        if _listings or getattr(sys.modules.get(fullname), "__loader__", None) is loader:
            code = get_code(loader, fullname)
            for files in _listings or [_imported]:
                files.add(file)
            return code
        before = _sum_of(file)
        code = get_code(loader, fullname)
        _by_path.update(dict.fromkeys((before, _sum_of(file))))  # it may have been replaced meanwhile
        return code

    return noted


if "KEDGE_MEMO" in os.environ:  # otherwise nothing is remembered
    for _kind in SourceFileLoader, SourcelessFileLoader:
        type.__setattr__(_kind, "get_code", _noting(_kind.get_code))

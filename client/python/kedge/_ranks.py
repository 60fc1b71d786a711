"""What ranks agree on by themselves."""

from __future__ import annotations

import array
import contextlib
import ctypes
from collections.abc import Iterator
from typing import Any, Protocol

from ._errors import InvalidError


class Communicator(Protocol):
    """What Kedge uses of an mpi4py communicator."""

    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    def bcast(self, obj: Any, root: int = 0) -> Any: ...
    def allreduce(self, sendobj: Any) -> Any: ...
    def Dup(self) -> Any: ...


@contextlib.contextmanager
def together(comm: Communicator) -> Iterator[None]:
    """A block that fails on all ranks if it raises on one.

    That one does not wait for the others, which may be waiting for it in a collective call of the block's own.
    """
    own, counts = comm.Dup(), (array.array("i", [0]), array.array("i", [0]))
    try:
        yield
    except BaseException:
        counts[0][0] = 1
        ctypes.pythonapi.Py_IncRef(ctypes.py_object((own, own.Iallreduce(*counts), counts)))  # MPI outlives Python
        raise
    own.Iallreduce(*counts).Wait()
    own.Free()
    if failed := counts[1][0]:
        raise InvalidError(f"the program raised an exception during the load, on {failed} of its other ranks")

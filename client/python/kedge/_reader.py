"""Durable checkpoints as arrays. The kedge command reads, decodes and verifies them."""

from __future__ import annotations

import functools
import json
import math
import mmap
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from . import _types
from ._errors import InvalidError
from ._server import ask
from ._values import TYPE_PART, Form

# A mapping holds a file descriptor, and a program may keep thousands of small slices.
_LEAST_MAPPED_BYTES = 32 << 20
_MOST_SLICED_DIMENSIONS = 8  # an array with more is no block, and is read whole


def open(store: str | os.PathLike[str], *, id: int | None = None, step: int | None = None) -> Checkpoint:
    """Returns the store's newest durable checkpoint, or the one with this ID or step. It needs no cluster."""
    if id is not None and (step is not None or not 0 < id < 2**64):
        raise InvalidError("give either a step, or an ID from `kedge list`")
    location = os.fsdecode(store)
    request = {
        "store": location if "://" in location else os.path.realpath(location),
        "id": None if id is None else int(id),
        "step": None if step is None else int(step),
    }
    return Checkpoint(request)


class Checkpoint(Mapping[str, "Array"]):
    """A durable checkpoint's global arrays, by name. With one rank, all of its regions count as such."""

    def __init__(self, request: dict[str, Any]) -> None:
        listing = json.loads(ask(request).text)
        self.id: int = listing["id"]
        self.step: int = listing["step"]
        self.job: str = listing["job"]
        self.ranks: int = listing["ranks"]
        self.passed_over: bool = listing["passed_over"]  # a rollback has left it behind
        self._request = {**request, "id": self.id, "step": None, "digest": listing["digest"]}
        self._arrays = {entry["name"]: Array(self._request, entry) for entry in listing["arrays"]}
        if self.ranks == 1 and "rank" not in request:
            self._arrays = {**self.rank(0), **self._arrays}

    def rank(self, rank: int) -> Checkpoint:
        """One rank's regions as it saved them, halos included. Plain regions and files are arrays of bytes."""
        return Checkpoint({**self._request, "rank": int(rank)})

    def to_xarray(self, dims: Mapping[str, Sequence[str]] | None = None) -> Any:
        """The numeric arrays as a lazy xarray.Dataset. dims may name each array's dimensions.

        NetCDF allows no slash in a name, so each becomes an underscore. A record gives a variable for each field.
        A string gives a variable of no dimensions, and so does a list, tuple or dict, as JSON.
        Dates and durations are integers with units, which xarray.decode_cf converts.
        """
        from ._xarray import dataset_of

        return dataset_of(self, dims or {})

    def __getitem__(self, name: str) -> Array:
        if name not in self._arrays:
            raise KeyError(
                f"checkpoint {self.id} has no array {name!r}, only {list(self)}; "
                "a region with no global shape is in checkpoint.rank(N)"
            )
        return self._arrays[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __len__(self) -> int:
        return len(self._arrays)

    def __repr__(self) -> str:
        return f"<kedge.Checkpoint {self.id} of {self.job!r} at step {self.step}: {', '.join(self)}>"


class Array:
    """An array in the store. Indexing reads only the chunks that it needs, and gives a NumPy array.

    Cells that are in no block are NaN or NaT, or zero if the type has neither. A record with an array of records that
    may be padded is read as opaque bytes, for `.view(dtype)`.
    """

    def __init__(self, request: dict[str, Any], entry: dict[str, Any]) -> None:
        self.name: str = entry["name"]
        self.type: str = entry["type"]
        self.shape: tuple[int, ...] = tuple(entry["shape"])
        self.ndim, self.size = len(self.shape), math.prod(self.shape)
        self.nbytes: int = entry["bytes"]
        self._request = {**request, "name": self.name}
        self._form = Form(self.type, entry["value"])
        self._fortran: bool = entry["fortran"]
        self._uncovered: bool = entry["uncovered"]
        self._output: bool = entry.get("output", False)

    @property
    def dtype(self) -> Any:
        return self._form.dtype

    def value(self) -> Any:
        """All of it, as the program saved it: an array, a number, a string, bytes, a list, a tuple or a dict."""
        others = functools.cache(lambda: Checkpoint({k: v for k, v in self._request.items() if k != "name"}))
        if self._form.needs_numpy:
            cells = self[...]
            if " " in self.type and not cells.dtype.names and self.name + TYPE_PART in others():
                cells = cells.view(_types.parse(self.type, others()[self.name + TYPE_PART].tobytes().decode()))
            return self._form.from_array(cells)
        return self._form.from_bytes(bytearray(self._read({}, self.nbytes)), lambda part: others()[part].value())

    def tobytes(self) -> bytes:
        """All of the array, in C's order. It leaves zeros where there is no block. Up to 8 dimensions need no NumPy."""
        if self.ndim > _MOST_SLICED_DIMENSIONS and self._fortran:
            return bytes(self[...].tobytes())
        return bytes(self._read({}, self.nbytes))

    def __getitem__(self, key: Any) -> Any:
        import numpy

        from ._index import split

        order: Any = "F" if self._fortran else "C"
        if self.ndim > _MOST_SLICED_DIMENSIONS:
            data = self._read({"fortran": self._fortran}, self.nbytes)
            return numpy.ndarray(self.shape, self.dtype, data, order=order)[key]
        ranges, rest = split(key, self.shape)
        shape, dtype = [len(r) for r in ranges], self.dtype
        blank = _blank(numpy.zeros(1, dtype)).tobytes() if self._uncovered else b""
        picked = [{"start": r.start, "count": len(r), "step": r.step} for r in ranges]
        request = {"ranges": picked, "fortran": self._fortran, "blank": list(blank)}
        data = self._read(request, math.prod(shape) * dtype.itemsize)
        return numpy.ndarray(shape, dtype, data, order=order)[rest]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        return self[...].astype(dtype or self.dtype, copy=False)

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError("a scalar has no length; read it with [()]")
        return self.shape[0]

    def __repr__(self) -> str:
        if not self._form.needs_numpy:
            return f"<kedge.Array {self.name!r}: {self._form.word} of {self.nbytes} bytes, which value() reads>"
        return f"<kedge.Array {self.name!r} of {self.type}, shape {self.shape}>"

    def _read(self, picked: dict[str, Any], size: int) -> Any:
        if not size:
            return bytearray()
        (file,) = ask({**self._request, **picked, "bytes": size}).files
        try:
            memory = mmap.mmap(file, size, access=mmap.ACCESS_COPY)  # so that a fork does not share it
        finally:
            os.close(file)
        return memory if size >= _LEAST_MAPPED_BYTES else bytearray(memory)


def _blank(cells: Any) -> Any:
    """Sets every float in a NumPy array to NaN and every time to NaT, also in records, and returns the array."""
    for name in cells.dtype.names or ():
        _blank(cells[name])
    if cells.dtype.kind in "fc":
        cells[...] = math.nan
    elif cells.dtype.kind in "Mm":
        cells[...] = "NaT"
    return cells

"""A checkpoint as a lazy xarray.Dataset."""

# mypy: allow-untyped-calls

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

import numpy
import xarray
from xarray.backends.common import BackendArray
from xarray.core import indexing

from ._errors import InvalidError
from ._index import rising
from ._reader import Array, Checkpoint

_TIME_UNITS = dict(Y="years", M="months", W="weeks", D="days", h="hours", m="minutes", s="seconds")
_TIME_UNITS.update(ms="milliseconds", us="microseconds", ns="nanoseconds")


class _Variable(BackendArray):
    """An array, or one field of its records."""

    def __init__(self, array: Array, field: str | None) -> None:
        self._array, self._field = array, field
        self.shape = array.shape
        self.dtype = (array.dtype[field] if field else array.dtype).newbyteorder("=")
        self.attributes = {}
        if self.dtype.kind in "Mm":  # xarray may have only nanoseconds, which span too few years
            self.attributes["units"], self.dtype = _units(self.dtype), numpy.dtype("i8")

    def __getitem__(self, key: Any) -> Any:
        if isinstance(key, indexing.VectorizedIndexer):  # which comes with no slices
            return self._adapt(key, numpy.broadcast_shapes(*(part.shape for part in key.tuple)))
        # The adapter of xarray 2023.01 takes the wrong cells for a falling slice.
        parts, turns, shape = list(key.tuple), [], []
        for axis, part in enumerate(parts):
            if isinstance(part, slice):
                picked, turn = rising(part, self.shape[axis])
                parts[axis] = slice(picked.start, picked.stop, picked.step)
                turns.append(turn)
                shape.append(len(picked))
            elif numpy.ndim(part):
                turns.append(slice(None))
                shape.append(len(part))
        return self._adapt(type(key)(tuple(parts)), shape)[(*turns, ...)]

    def _adapt(self, key: Any, shape: Sequence[int]) -> Any:
        if 0 in shape:  # the adapter looks for the least of an empty list
            return numpy.empty(shape, self.dtype)
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.BASIC, self._read)

    def _read(self, key: tuple[Any, ...]) -> Any:
        cells = self._array[key]
        return numpy.asarray(cells[self._field] if self._field else cells, self.dtype)


def _units(dtype: Any) -> str:
    """Of a date or a duration, as the CF conventions spell them."""
    unit, count = numpy.datetime_data(dtype)
    name = _TIME_UNITS.get(unit, unit)
    return (name if count == 1 else f"{count} {name}") + (" since 1970-01-01" if dtype.kind == "M" else "")


def dataset_of(checkpoint: Checkpoint, dims: Mapping[str, Sequence[str]]) -> Any:
    if unknown := [name for name in dims if name not in checkpoint]:
        raise InvalidError(f"dims names {unknown}, but the checkpoint has only {list(checkpoint)}")
    variables = {}
    for name, array in checkpoint.items():
        if array._output:
            continue
        # Arrays share a dimension if it has the same place and extent in both.
        names = dims.get(name, [f"dim{axis}_{extent}" for axis, extent in enumerate(array.shape)])
        for field in array.dtype.names or [None]:
            data = _Variable(array, field)
            label = (f"{name}_{field}" if field else name).replace("/", "_")
            while label in variables or (label != name and label in checkpoint):
                label += "_"
            if array._form.word in ("text", "json"):
                variables[label] = xarray.Variable((), array.tobytes().decode(errors="replace"))
            elif data.dtype.kind != "V":
                variables[label] = xarray.Variable(names, indexing.LazilyIndexedArray(data), data.attributes)
    # As text, since classic NetCDF has no integers of 64 bits.
    attributes = {"job": checkpoint.job, "checkpoint": str(checkpoint.id), "step": str(checkpoint.step)}
    return xarray.Dataset(variables, attrs=attributes)

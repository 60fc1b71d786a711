"""Saves records that each hold three smaller records, as a C struct would, and reads them from the store."""

import sys

import kedge
import numpy

store, padded = sys.argv[1], sys.argv[2] == "padded"
layer = numpy.dtype([("depth", "f8"), ("kind", "i4" if padded else "i8")], align=True)
columns = numpy.zeros(4, numpy.dtype([("layers", layer, (3,)), ("id", "i8")], align=True))
columns["layers"]["depth"] = numpy.arange(1, 13).reshape(4, 3) * 10.0
columns["layers"]["kind"] = [1, 2, 3]
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            saved.into("columns", columns)
    k.save(1, {"columns": columns}, required=True)
    k.wait(kedge.Level.DURABLE)
print("durable")
try:
    read = kedge.open(store)["columns"][...]
except kedge.Error as error:
    sys.exit(f"refused: {error}")
if read.dtype.names is None:  # opaque records are no wrong answer
    read = read.view(columns.dtype)
print("saved", columns["layers"][0], "read", read["layers"][0])
print("equal" if read["layers"].tolist() == columns["layers"].tolist() else "differs")

#!/bin/bash
# Two Python ranks each parse their floats' release times with numpy.array(texts, "datetime64"), and save them as blocks of one array.
# NumPy picks days on rank 0, whose times are all at midnight, and minutes on rank 1.
# Wrong: Kedge compares only "i8", and keeps rank 0's unit for the whole array. kedge.open then gives dates in the year 73978.
# Right (promise 3): the dates come back, or the save is refused as it is for other types that differ. With CONTROL=1 both ranks use minutes.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import os, sys
import kedge, numpy

texts = ["2020-01-01", "2020-01-02", "2020-01-03T06:00", "2020-01-04T12:30"]
if sys.argv[1:]:
    dates = kedge.open(sys.argv[1])["released"][:]
    print("read", *dates)
    sys.exit(not (dates == numpy.array(texts, "datetime64[m]")).all())
from mpi4py import MPI

first = 2 * MPI.COMM_WORLD.rank
dates = numpy.array(texts[first : first + 2], "datetime64[m]" if os.environ.get("CONTROL") else "datetime64")
with kedge.Client("floats", MPI.COMM_WORLD) as k:
    print("open", flush=True)
    k.save(1, {"released": kedge.Block(dates, 4, first)}, required=True)
    k.wait(kedge.Level.DURABLE)
END
cluster up --nodes 2 --racks 2
if ! ranks 2 python3 model.py >log 2>&1; then
  grep -q open log && grep -q 'Error.*released' log && right "the save was refused"
  no_setup "$(cat log)"
fi
python3 model.py "$S" >log 2>&1 && right "the dates came back"
grep -q ^read log || no_setup "$(cat log)"
wrong "kedge.open $(cat log)"

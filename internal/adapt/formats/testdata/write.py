"""Writes files with the formats' own libraries. Usage: write.py hdf5|netcdf

Those in whole/ were closed. Those in open/ are what a writer would leave if it were killed.
"""

import ctypes
import itertools
import shutil
import sys
from pathlib import Path

import h5py
import netCDF4
import numpy as np


def hdf5() -> None:
    for version, block, width in itertools.product(("earliest", "v108", "latest"), (0, 512, 2048), (4, 8)):
        name = f"{version}-{block}-{width}.h5"
        create, access = h5py.h5p.create(h5py.h5p.FILE_CREATE), h5py.h5p.create(h5py.h5p.FILE_ACCESS)
        create.set_userblock(block)
        create.set_sizes(width, width)
        low = {"earliest": h5py.h5f.LIBVER_EARLIEST, "v108": h5py.h5f.LIBVER_V18, "latest": h5py.h5f.LIBVER_LATEST}
        access.set_libver_bounds(low[version], h5py.h5f.LIBVER_LATEST)
        with h5py.File(h5py.h5f.create(f"whole/{name}".encode(), fcpl=create, fapl=access)) as file:
            file["u"] = np.arange(20.0)
            shutil.copy(f"whole/{name}", f"open/{name}")
            file.flush()
            shutil.copy(f"whole/{name}", f"open/flushed-{name}")
    with h5py.File("whole/swmr.h5", "w", libver="latest") as file:
        file["u"] = np.arange(20.0)
        file.swmr_mode = True
        shutil.copy("whole/swmr.h5", "open/swmr.h5")
    Path("whole/prefixed.h5").write_bytes(bytes(1024) + Path("whole/swmr.h5").read_bytes())
    h5py.File("whole/prefixed.h5").close()
    _superblock_1()


def _superblock_1() -> None:
    """Only a setting that h5py lacks gives this version."""
    create = h5py.h5p.create(h5py.h5p.FILE_CREATE)
    ctypes.CDLL(h5py.h5p.__file__).H5Pset_istore_k(ctypes.c_int64(create.id), 4)
    with h5py.File(h5py.h5f.create(b"whole/v1.h5", fcpl=create)) as file:
        file.create_dataset("u", data=np.arange(20.0), chunks=(5,))
        file.flush()
        shutil.copy("whole/v1.h5", "open/v1.h5")
    names = "earliest-0-8", "v1", "v108-0-8", "latest-0-8"
    assert [Path(f"whole/{name}.h5").read_bytes()[8] for name in names] == [0, 1, 2, 3]


def netcdf() -> None:
    formats = "NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"
    cases = list(itertools.product(formats, ([], ["i1"], ["i2"], ["f8"], ["i2", "f4", "i1"]), (0, 1, 3), (True, False)))
    for kind, types, records, fill in [*cases, ("NETCDF4", ["f8"], 1, True), ("NETCDF4_CLASSIC", [], 0, True)]:
        name = f"{kind}-{''.join(types)}-{records}-{fill}.nc"
        with netCDF4.Dataset(f"whole/{name}", "w", format=kind) as file:
            if not fill:
                file.set_fill_off()
            file.title = "odd"
            file.createDimension("time", None)
            file.createDimension("x", 3)
            file.createVariable("dt", "f8").range = np.array([1, 2, 3], "i2")
            mask = file.createVariable("mask", "i1", ("x", "x"))
            variables = [file.createVariable(f"v{i}", element, ("time", "x")) for i, element in enumerate(types)]
            mask[:] = 1
            for variable in variables:
                variable[:records] = np.ones((records, 3))
    for kind in (*formats, "NETCDF4"):
        with netCDF4.Dataset("large.nc", "w", format=kind) as file:
            file.createDimension("time", None)
            file.createDimension("x", 100_000)
            file.createVariable("u", "f8", ("time", "x"))[0] = 1
            shutil.copy("large.nc", f"open/{kind}.nc")


Path("whole").mkdir()
Path("open").mkdir()
{"hdf5": hdf5, "netcdf": netcdf}[sys.argv[1]]()

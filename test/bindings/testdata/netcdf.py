"""netcdf.py DIRECTORY WAY FORMAT: writes a history as docs/integrate.md says, through a kill, and checks it."""

import glob
import os
import signal
import sys
from collections.abc import Callable

import kedge
import netCDF4
import numpy as np

directory, way, kind = sys.argv[1:]
os.chdir(directory)
STEPS, PERIOD = 16, 4


def create(path: str) -> netCDF4.Dataset:
    history = netCDF4.Dataset(path, "w", format=kind)
    history.createDimension("time", None)
    history.createDimension("x", 2000)
    history.createVariable("sst", "f8", ("time", "x"))
    return history


def model(run: str, dies_at: int) -> None:
    with kedge.Client("job", run=run) as k:
        sst = np.zeros(2000)
        with k.load() as saved:
            if saved:
                saved.into("sst", sst)
        if way == "indexed":
            history = netCDF4.Dataset("history.nc", "a") if saved else create("history.nc")
        for step in range(saved.step + 1 if saved else 1, STEPS + 1):
            sst += 1
            if way == "periods" and step % PERIOD == 1:
                history = create(f"history.{step:04}.nc")
            history["sst"][step - 1 if way == "indexed" else (step - 1) % PERIOD] = sst
            history.sync()
            if step == dies_at:
                os.kill(os.getpid(), signal.SIGKILL)
            if step % PERIOD == 0:
                if way == "periods":
                    history.close()
                k.save(step, {"sst": sst}, required=True)
                k.wait()


def refusal(call: Callable[[], object]) -> str:
    try:
        call()
    except kedge.InvalidError as error:
        return str(error)
    return ""


if way == "refused":
    with kedge.Client("job") as k:
        create(str(k.output_path("history.nc"))).close()
        assert "NetCDF" in refusal(lambda: k.save(1, {}))
        create("other.nc").close()
        assert "NetCDF" in refusal(lambda: k.output_path("other.nc"))
    sys.exit()

if os.fork() == 0:
    model("first", dies_at=11)
assert os.wait()[1] == signal.SIGKILL
model("second", dies_at=-1)
records = np.concatenate([netCDF4.Dataset(path)["sst"][:] for path in sorted(glob.glob("history*.nc"))])
assert records.tolist() == [[step] * 2000 for step in range(1, STEPS + 1)], records[:, 0]

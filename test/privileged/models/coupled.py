#!/usr/bin/python3
"""A coupled model with CESM's habits. Each of four ranks is a component, with dated files and a pointer."""

import datetime
import os
import time
from pathlib import Path

import netCDF4
import numpy as np
from mpi4py import MPI

WORLD = MPI.COMM_WORLD
# The compressed files' sizes vary.
NAME, FORMAT = [
    ("cpl", "NETCDF3_64BIT_OFFSET"),
    ("atm", "NETCDF4"),
    ("ocn", "NETCDF3_64BIT_DATA"),
    ("ice", "NETCDF4_CLASSIC"),
][WORLD.rank]
RESTARTS = Path(os.environ["RESTARTS"])
POINTER = RESTARTS / f"rpointer.{NAME}"
STEPS_A_DAY, RESTART_EVERY, HISTORY_EVERY = 4, 150, 50


def date(step: int) -> str:
    days, part = divmod(step, STEPS_A_DAY)
    return f"{datetime.date.fromordinal(1 + days).isoformat()}-{part * 86400 // STEPS_A_DAY:05}"


def write(path: Path, step: int, state: np.ndarray, file_format: str) -> None:
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        file.step = step
        file.createDimension("level", None)
        file.createDimension("cell", state.shape[1])
        field = file.createVariable("state", "f8", ("level", "cell"), zlib=True)
        for level, values in enumerate(state):
            field[level] = values
            time.sleep(0.005)  # so that many kills find a file half written


def write_restart(step: int, state: np.ndarray) -> None:
    name = f"case.{NAME}.r.{date(step)}.nc"
    if NAME == "ice":  # as CICE does
        POINTER.write_text(name)
    write(RESTARTS / name, step, state, FORMAT)
    POINTER.write_text(name)


def begin() -> tuple[int, np.ndarray]:
    if not os.environ.get("CONTINUE_RUN"):
        return 0, np.random.default_rng(WORLD.rank).random((8, 2000))
    with netCDF4.Dataset(RESTARTS / POINTER.read_text().strip()) as file:
        return int(file.step), np.array(file["state"])


def main() -> None:
    first, state = begin()
    with open("cpl.log" if NAME == "cpl" else os.devnull, "a") as log:
        for step in range(first + 1, int(Path("stop_n").read_text()) + 1):
            flux = sum(WORLD.allgather(float(state.mean()))) / WORLD.size
            state = (3.9 + 0.05 * flux) * state * (1 - state)
            log.write(f"model date = {date(step)} flux = {flux!r}\n")
            if step % HISTORY_EVERY == 0:
                write(Path(f"case.{NAME}.h.{date(step)}.nc"), step, state[:, :50], "NETCDF3_CLASSIC")
            if step % RESTART_EVERY == 0:
                write_restart(step, state)


main()

"""Saves blocks, restores them on another layout, and reads them back. test/reshard runs this with a cluster."""

from __future__ import annotations

import concurrent.futures
import functools
import os
import pickle
import re
import subprocess
import sys
import uuid
from collections.abc import Callable
from pathlib import Path

import kedge
import numpy as np
import pytest
import xarray

STORE = os.environ["KEDGE_STORE"]
SOCKETS = os.environ["TEST_SOCKETS"].split(",")
U = np.arange(12 * 9 * 5, dtype="f8").reshape(12, 9, 5)
FLOES = np.array([(i, -i) for i in range(12)], dtype=np.dtype([("age", "i2"), ("depth", ">f4")], align=True))


def launch(size: int, work: Callable[[int, kedge.Client], None]) -> None:
    run = uuid.uuid4().hex

    def rank_main(rank: int) -> None:
        with kedge.Client(run=run, rank=rank, size=size, socket=SOCKETS[rank % len(SOCKETS)], snapshot="copy") as k:
            work(rank, k)

    with concurrent.futures.ThreadPoolExecutor(size) as ranks:
        list(ranks.map(rank_main, range(size)))


def save(rank: int, k: kedge.Client) -> None:
    rows = slice(4 * rank, 4 * rank + 4)
    u = np.asfortranarray(np.pad(U[rows], [(1, 2), (1, 1), (0, 0)], constant_values=-7))
    state = {
        "u": kedge.Block(u, U.shape, (rows.start, 0, 0), halo=((1, 2), 1, 0)),
        "ice/floes": kedge.Block(FLOES[rows], 12, rows.start),
        "clock": kedge.Same(2.5),
        "setup": kedge.Same({"case": "é", "seed": 2**100, "levels": U[0].T}),
    }
    if rank != 1:
        state[f"depth{rank}"] = kedge.Block(np.ones(4, "f4"), 12, rows.start, array="depth")
    k.save(10, {**state, "seed": bytearray([rank] * 3)}, required=True, pin=True)
    k.wait(kedge.Level.DURABLE)
    k.save(20, state, required=True)
    k.wait(kedge.Level.DURABLE)


def setup_module() -> None:
    launch(3, save)


def test_another_layout() -> None:
    def restore(_: int, k: kedge.Client) -> None:
        u, depth = np.full((14, 5, 7), -1.0), np.full(24, 9, "f4")[::-2]
        assert k.saved_size("clock") == 8
        with pytest.raises(kedge.MismatchError, match="in blocks on 3 ranks"):
            k.saved_size("u")
        with pytest.raises(kedge.MismatchError, match="Block"), k.load() as saved:
            saved["u"]
        with k.load() as saved:
            clock, setup = saved["clock"], saved["setup"]
        assert (type(clock), clock) == (float, 2.5)
        np.testing.assert_equal(setup, {"case": "é", "seed": 2**100, "levels": U[0].T})
        assert k.layout_changed()

        def load_blocks() -> None:
            with k.load() as saved:
                saved.into("u", kedge.Block(u, U.shape, (0, 2, 0), halo=1))
                saved.into("depth", kedge.Block(depth, 12, 0))

        with pytest.warns(UserWarning, match='"depth"'):
            load_blocks()
        with_walls = np.pad(U[:, 1:6], [(1, 1), (0, 0), (0, 0)], constant_values=-7)
        np.testing.assert_equal(u, np.pad(with_walls, [(0, 0), (0, 0), (1, 1)], constant_values=-1))
        np.testing.assert_equal(depth, np.repeat([1, 9, 1], 4))
        assert (k.uncovered("depth"), k.uncovered("u")) == (4, 0)

    launch(1, restore)


def test_places_that_make_no_sense() -> None:
    def save_each(_: int, k: kedge.Client) -> None:
        u = np.zeros((4, 4))
        for problem, block in {
            "not None": kedge.Block(u, (8, 8), None),
            "2 dimensions": kedge.Block(u, 8, 0),
            "does not fit its global array": kedge.Block(u, (8, 8), (5, 0)),
            "wider than the": kedge.Block(u, (8, 8), (0, 0), halo=3),
            "whole numbers": kedge.Block(u, (8, 8), (0.5, 0)),
            "64 bits": kedge.Block(u, (8, 8), (2**64, 0)),
            "both a block and the same": kedge.Same(kedge.Block(u, (8, 8), (0, 0))),
        }.items():
            with pytest.raises(kedge.InvalidError, match=problem):
                k.save(30, {"u": block})

    launch(1, save_each)


def test_choice() -> None:
    old = kedge.open(STORE, step=10)
    assert (kedge.open(STORE).step, kedge.open(STORE, id=old.id).step) == (20, 10)
    assert list(old) == ["clock", "depth", "ice/floes", "setup", "setup/levels", "u"]
    assert old.rank(2)["seed"].tobytes() == b"\x02\x02\x02"
    assert old.rank(1)["u"][0, 0, 0] == -7
    with pytest.raises(kedge.InvalidError, match=r"\[20 10\]"):
        kedge.open(STORE, step=15)
    with pytest.raises(KeyError, match="rank"):
        old["seed"]


def test_indexes_are_numpys() -> None:
    u, s = pickle.loads(pickle.dumps(kedge.open(STORE)["u"])), np.s_
    keys = [
        ...,
        -1,
        (3, 4, 2),
        s[2:11:3, ::-2, -1],
        s[5:2],
        s[2:5:-1],
        s[..., None, 1],
        s[[7, -9, 7], :, [0, 1, 4]],
    ]
    for key in [*keys, [], U > 100, s[:, U[0, :, 0] > 9], s[1, :, [[1], [2]]], True, np.int32(4)]:
        np.testing.assert_array_equal(u[key], U[key], err_msg=str(key), strict=True)
    for key in [12, (0, 0, 0, 0), 1.5, [0, -13]]:
        with pytest.raises(IndexError):
            u[key]
    np.testing.assert_equal(np.asarray(u), U)


def test_types() -> None:
    checkpoint = kedge.open(STORE)
    np.testing.assert_array_equal(checkpoint["ice/floes"][:], FLOES, strict=True)
    np.testing.assert_equal(checkpoint["depth"][:], np.repeat([1, np.nan, 1], 4))
    assert checkpoint["clock"][()] == 2.5
    np.testing.assert_equal(checkpoint["setup"].value(), {"case": "é", "seed": 2**100, "levels": U[0].T})


def test_without_numpy() -> None:
    script = f"import sys, kedge; sys.stdout.buffer.write(kedge.open({STORE!r})['u'].tobytes())"
    out = subprocess.check_output([sys.executable, "-c", "import sys; sys.modules['numpy'] = None;" + script])
    assert out == U.tobytes()


def test_netcdf(tmp_path: Path) -> None:
    kedge.open(STORE).to_xarray({"u": ("x", "y", "z")}).to_netcdf(tmp_path / "all.nc")
    with xarray.open_dataset(tmp_path / "all.nc") as dataset:
        np.testing.assert_equal(dataset.u.transpose("x", "y", "z").values, U)
        np.testing.assert_equal(dataset.ice_floes_depth.values, FLOES["depth"])
        assert (dataset.clock, dataset.step) == (2.5, "20")


def test_show() -> None:
    out = subprocess.check_output(["kedge", "show", str(kedge.open(STORE, step=10).id)], text=True)
    rows = [re.split(" {2,}", line) for line in out.splitlines()]
    assert ["u", "<f8", "12 x 9 x 5", "4.2 KiB", "in blocks"] in rows
    assert ["seed", "bytes", "3", "9 B", "by ranks 0-2"] in rows


def test_threads_and_forks_get_their_own_answers() -> None:
    u = kedge.open(STORE, step=10)["u"]

    def is_right(row: int) -> bool:
        return all((u[row, column] == U[row, column]).all() for column in range(9))

    children = set()
    for row in range(1, 4):
        assert is_right(0)  # so that the child inherits an idle server
        if not (pid := os.fork()):
            try:
                os._exit(not is_right(row))
            finally:
                os._exit(1)
        children.add((pid, 0))
    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        assert all(threads.map(is_right, range(12)))
    assert {os.wait() for _ in children} == children
    with pytest.raises(ChildProcessError):
        os.wait()


def test_a_read_after_an_interrupt_or_an_ended_server(monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    u = kedge.open(STORE, step=10)["u"]
    with monkeypatch.context() as patch:
        patch.setattr("socket.recv_fds", interrupt)
        with pytest.raises(KeyboardInterrupt):
            u[1]
    assert (u[2] == U[2]).all()
    assert kedge._server._idle[-1]._socket.recv(1) == b""  # it ends by itself
    assert (u[3] == U[3]).all()


def test_damage_names_its_region(request: pytest.FixtureRequest) -> None:
    checkpoint = kedge.open(STORE, step=10)
    for path in Path(STORE).glob(f"checkpoints/{checkpoint.id}-*/*/*.bundle"):
        whole = path.read_bytes()
        request.addfinalizer(functools.partial(path.write_bytes, whole))
        path.write_bytes(whole[:40] + bytes(byte ^ 1 for byte in whole[40:60]) + whole[60:])
    with pytest.raises(kedge.LostError, match=r'of rank \d \(in "u"'):
        checkpoint["u"][...]

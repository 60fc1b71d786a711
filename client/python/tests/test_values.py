"""Every value comes back with its type and its bits, or is refused when it is saved."""

import collections
import ctypes
import decimal
import enum
import json
import os
import random
import re
import struct
import subprocess

import kedge
import numpy as np
import pytest

LAYER = np.dtype([("depth", "f8"), ("kind", "i4")], align=True)
WIDE = [(f"tracer{i}", "f4") for i in range(20)]
VAST = [(f"tracer{i}", "f4") for i in range(200)]
GRID = np.arange(210.0).reshape(5, 6, 7)


def noise(dtype, count=3):
    return np.frombuffer(random.Random(0).randbytes(count * np.dtype(dtype).itemsize), dtype)


VALUES = [
    [np.void(b"")],
    *(None, True, False, 0, -(2**63), 2**63 - 1, 2**63, -(2**63) - 1, 7**9000, -(7**9000)),
    *(0.1, -0.0, 1.0, 5e-324, float("-inf"), struct.unpack(">d", b"\xff\xf8payld!")[0], complex(-0.0, float("nan"))),
    *("", "é\0\n", "\ud83d\ude00", "\U0001f600", b"", b"\0a\0\0", bytearray(), bytearray(b"\1\0")),
    *(np.float64(0.1), np.float32(0.1), np.uint64(2**64 - 1), np.bool_(True), np.complex64(1j), np.float16(3)),
    *(np.datetime64("2030-01-01T12"), np.timedelta64(600, "s"), noise("i2,>f4")[0]),
    *(np.array(2.5), np.array(b"a\0"), np.zeros((0, 3)), np.array(["é", "abc"]), noise(">f8"), noise(">M8[ns]")),
    *(GRID, GRID.T, GRID[::-1, 1:, ::2], GRID.transpose(1, 0, 2), np.broadcast_to(GRID[0, 0], (3, 7))),
    *(noise("i2,M8[s]"), noise(WIDE), noise(WIDE)["tracer3"], noise([("layers", LAYER, (3,)), ("é\n", "u1")])),
    *([], (), {}, [1, 2**64], [1, 2.0, True], [7**9000], [0.1, float("inf")], ["a"], ((1,), [2, (3,)])),
    *({"b": 1, "a": {"$tuple": [1]}}, {1: "a", "1": "b", (2, b"c"): None, None: 0.5}, {"": {"": []}}),
    {"a/b": GRID, "a": {"b": GRID.T}, 0: GRID[0], "0": GRID[1], "#2": GRID[2], "x" * 300: GRID[3], "\n": GRID[4]},
    *(random.Random(1).getstate(), np.random.default_rng(1).bit_generator.state, np.random.RandomState(1).get_state()),
]
STATE = {f"v{i}": value for i, value in enumerate([*VALUES, VALUES])}


def exactly(value):
    """Is equal only for values of the same types and bits."""
    if isinstance(value, (np.ndarray, np.generic)):
        cells = [exactly(value[name]) for name in value.dtype.names] if value.dtype.names else value.tobytes()
        return type(value), value.dtype, value.shape, cells
    if isinstance(value, (list, tuple, dict)):
        return type(value), [exactly(item) for item in (value.items() if isinstance(value, dict) else value)]
    return type(value), np.array(value).tobytes() if isinstance(value, (float, complex)) else value


def differences(found):
    return [name for name in STATE if exactly(found(name)) != exactly(STATE[name])]


@pytest.mark.parametrize("wrap", [lambda value: value, kedge.Same])
def test_every_value_comes_back(connect, save, wrap, monkeypatch):
    save({name: wrap(value) for name, value in STATE.items()})
    monkeypatch.delenv("KEDGE_REPLACE")
    with connect() as k:
        with k.load() as saved:
            state = dict(saved)
        assert list(state) == list(STATE)
        assert not differences(state.get)
        assert k.save(2, state, required=True)  # so nothing was left behind


def test_the_reader_gives_the_same_values(save):
    checkpoint = kedge.open(os.environ["KEDGE_STORE"], id=save(STATE, level=kedge.Level.DURABLE).id)
    plain_bytes = [name for name, value in STATE.items() if type(value) is bytearray]  # are arrays there, like files
    assert differences(lambda name: checkpoint[name].value()) == plain_bytes


@pytest.mark.parametrize("dtype", ["u1", "i2"])
def test_turned_views_of_small_elements_keep_their_values(save, connect, dtype):
    mask = noise(dtype, 3 * 75 * 101).reshape(3, 75, 101)
    views = {
        "swapped": mask.transpose(0, 2, 1),
        "reversed": mask[..., ::-1],
        "both": mask.transpose(0, 2, 1)[..., ::-1],
    }
    save(views)
    with connect() as k, k.load() as saved:
        for name, view in views.items():
            assert np.array_equal(saved[name], view), name


def test_values_are_legible_without_the_program(save, tmp_path):
    xarray = pytest.importorskip("xarray")  # only the system's Python has it
    state = {"time": 0.5, "case": "é", "days": np.array(["2030-01-01"], "M8[D]"), "ice": {"n": [1, 2.5], "h": GRID}}
    store, id = os.environ["KEDGE_STORE"], save(state, level=kedge.Level.DURABLE).id
    fields = kedge.open(store, id=id).to_xarray()
    assert (fields["time"].item(), fields.case.item(), xarray.decode_cf(fields).days.values[0]) == (
        0.5,
        "é",
        state["days"][0],
    )
    assert np.array_equal(fields.ice_h, GRID)
    fields.to_netcdf(tmp_path / "all.nc")

    subprocess.run(["kedge", "export", "--store", store, str(id), tmp_path / "out"], check=True)
    regions = tmp_path / "out/rank0/regions"
    assert json.loads((regions / "ice").read_bytes()) == {"n": [1, 2.5], "h": {"$array": "ice/h"}}
    assert (regions / "ice").read_text() == fields.ice.item()
    assert (regions / "ice%2Fh").read_bytes() == GRID.tobytes()

    shown = subprocess.check_output(["kedge", "show", "--store", store, str(id)], text=True)
    types = dict(re.findall(r"^(\S+) +(\S+)", shown, re.MULTILINE))
    assert [types[name] for name in ("time", "case", "ice", "ice/h")] == ["<f8", "text", "json", "<f8"]


def nested(depth):
    return [nested(depth - 1)] if depth else []


def endless():
    (items := []).append(items)
    return items


UNFIT = [
    (np.array([{}, []], object), "Python objects"),
    (np.zeros(2, [("a", "f8"), ("b", object)]), "Python objects"),
    (np.ma.zeros(3), "masked array"),
    (GRID.view(type("Quantity", (np.ndarray,), {})), "Quantity"),
    (collections.namedtuple("Point", "x")(1), "Point"),
    (collections.defaultdict(list), "defaultdict"),
    (enum.IntEnum("Phase", "ice").ice, "Phase"),
    (type("Packed", (bytes,), {})(b"a"), "Packed"),
    (decimal.Decimal(1), "Decimal"),
    ({1}, "set"),
    (lambda: GRID, "function"),
    ((ctypes.c_void_p * 2)(), "addresses|c_void_p"),
    (ctypes.c_wchar_p("a"), "addresses|c_wchar_p"),
    (ctypes.CFUNCTYPE(None)(), "addresses|CFunctionType"),
    (nested(70), "nested"),
    (endless(), "holds itself"),
    ([noise(VAST)], "name of its own"),
    ([kedge.Same(1)], "Same"),
    (kedge.Block([1.0], 1, 0), "to be a block|Block"),
    (kedge.Block(b"ab", 2, 0), "to be a block|Block"),
]


@pytest.mark.parametrize(("value", "problem"), UNFIT, ids=[problem for _, problem in UNFIT])
def test_refuses_what_could_not_come_back(k, value, problem):
    for state in {"x": value}, {"x": {"deep": [value]}}:
        with pytest.raises(kedge.InvalidError, match=f'"x" .*({problem})'):
            k.save(1, state)
    assert k.save(1, {"x": 0}, required=True)


def test_records_with_very_many_fields_come_back(connect, save):
    save({"x": noise(VAST), "y": kedge.Same(noise(VAST)), "z": noise(VAST)})
    with connect() as k:
        with k.load() as saved:
            assert list(saved) == ["x", "y", "z"]
            saved.into("x", x := np.zeros(3, VAST))
            y = saved["y"]
        k.drop("z")
        assert k.save(saved.step, {"x": kedge.Block(x, 3, 0)}, required=True)
    assert y.dtype == VAST
    assert x.tobytes() == y.tobytes() == noise(VAST).tobytes()


@pytest.mark.parametrize(
    ("note", "data"),
    [
        ("json", b"[1,"),
        ("json", b'{"$set": []}'),
        ("json", b'{"$array": "absent"}'),
        ("number", b"ab"),
        ('array "O"', np.ones(2)),
        ('array "u1"', np.ones(2)),
    ],
)
def test_a_value_that_was_edited_wrongly_fails_the_load(k, monkeypatch, note, data):
    ((_, memory, _),) = kedge._values.split("x", data, False)
    monkeypatch.setattr("kedge._values.split", lambda name, *_: [(name, memory, note)])
    k.save(1, {"x": None}, required=True)
    k.wait()
    with pytest.raises(kedge.MismatchError, match='"x" cannot be made'), k.load() as saved:
        saved.get("x")


def test_mapped_and_record_arrays_are_plain_ones(k, tmp_path):
    state = {"mapped": np.memmap(tmp_path / "u", "f8", "w+", shape=GRID.shape), "cells": np.rec.array([(1, 0.5)])}
    state["mapped"][:] = GRID
    k.save(1, state, required=True)
    state["mapped"][:] = 0
    k.wait()
    with k.load() as saved:
        saved.into("mapped", state["mapped"])
        assert saved["cells"].tolist() == [(1, 0.5)]
    assert np.array_equal(state["mapped"], GRID)

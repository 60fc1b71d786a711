"""These need an agent at KEDGE_SOCKET. `go test ./test/bindings` provides one."""

import array
import copy
import ctypes
import functools
import gc
import mmap
import os
import re
import subprocess
import sys
import uuid
import weakref
from pathlib import Path

import kedge
import numpy as np
import pytest


def connect(**options):
    return kedge.Client("pytest", run=uuid.uuid4().hex, rank=0, size=1, **options)


@pytest.fixture
def k():
    with connect() as client:
        yield client


def buffers():
    return {
        "c order": np.zeros((700, 900)),
        "fortran order": np.zeros((30, 50, 7), np.float32, order="F"),
        "rows": np.zeros((9, 9))[2:5],
        "scalar": np.zeros((), np.complex128),
        "empty": np.zeros((0, 3)),
        "records": np.zeros(5, [("Oxygen", "f8"), ("n", "i2")]),
        "dates": np.zeros(4, "datetime64[s]").view("int64"),
        "bytearray": bytearray(11),
        "memoryview": memoryview(bytearray(20))[3:],
        "array": array.array("d", [0] * 6),
        "ctypes": (ctypes.c_int * 3)(),
        "mmap": mmap.mmap(-1, 8192),
    }


def raw(buffer):
    return np.asarray(memoryview(buffer)).ravel("K").view(np.uint8)


def test_every_kind_of_buffer_comes_back():
    random, saved, restored = np.random.default_rng(1), buffers(), buffers()
    with connect() as k:
        for name, buffer in saved.items():
            raw(buffer)[:] = random.integers(1, 256, raw(buffer).size)
            k.protect(name, buffer)
        k.write_path("notes/é.txt").write_text("calm")
        assert k.checkpoint(2**40, required=True)
        info = k.wait(kedge.Level.DURABLE)
        assert info.step == 2**40
        assert k.status().saved == info
        assert not k.advise().stop

    with connect() as k:
        assert k.probe() == info
        assert k.saved_size("rows") == 3 * 9 * 8
        regions = {(name, raw(buffer).size, False) for name, buffer in saved.items()}
        assert set(k.saved_entries()) == regions | {("notes/é.txt", 4, True)}
        for name, buffer in restored.items():
            k.protect(name, buffer)
        assert k.restore() == info
        assert not k.layout_changed()
        assert k.read_path("notes/é.txt").read_text() == "calm"
        for name, buffer in restored.items():
            assert np.array_equal(raw(buffer), raw(saved[name])), name

        k.protect("bytearray", shorter := bytearray(10))
        with pytest.raises(kedge.MismatchError, match="bytearray"):
            k.restore()
        assert not any(shorter)


RECORD = [("salt", "f4"), ("heat", "f4")]


@pytest.mark.parametrize(
    ("saved", "other", "difference"),
    [
        (np.ones((3, 3)), np.zeros((3, 3), order="F"), "order"),
        (np.ones((3, 4)), np.zeros((4, 3)), "shape"),
        (np.ones(4), np.zeros(4, "i8"), "type"),
        (np.ones(4, "<f8"), np.zeros(4, ">f8"), "type"),
        (np.ones(4, RECORD), np.zeros(4, RECORD[::-1]), "type"),
        (np.ones(4, [("a" * 300, "f8")]), np.zeros(4, [("a" * 300, "i8")]), "type"),
        (np.ones(4, "U2"), np.zeros(4, "S8"), "type"),
        (np.ones(4), array.array("q", [0] * 4), "type"),
        (np.ones(4), array.array("d", [0] * 4), None),
        (np.ones((2, 2)), (ctypes.c_double * 2 * 2)(), None),
        (np.ones((4, 1)), np.zeros((4, 1), order="F"), None),
        (np.ones(4), bytearray(32), None),
    ],
)
def test_restores_only_into_the_same_kind_of_array(k, saved, other, difference):
    k.protect("u", saved)
    k.checkpoint(1, required=True)
    k.wait()
    k.protect("u", other)
    if difference:
        with pytest.raises(kedge.MismatchError, match=f'"u" .* saved with {difference}='):
            k.restore()
        assert not any(bytes(other))
    else:
        k.restore()
        assert bytes(other) == bytes(saved)


@pytest.mark.parametrize("deferred", [False, True])
def test_a_function_follows_its_variable(k, deferred):
    u, v = np.zeros(1 << 20), np.ones(1 << 20)
    k.protect("u", lambda: u)
    k.protect("v", lambda: v)
    u, v = v, u
    v = v + 2
    k.checkpoint(1, deferred=deferred, required=True)
    u, v = v, u
    k.before_write("u")
    u[:] = -1
    k.wait()
    k.restore()
    assert (u == 1).all()
    assert (v == 2).all()

    v = None
    with pytest.raises(kedge.InvalidError, match='"v" is a NoneType'):
        k.checkpoint(2)
    assert "NoneType" in k.status().skip_reason
    v = np.zeros(1)
    assert k.checkpoint(2, required=True)


@pytest.mark.parametrize("u", [np.zeros(8), array.array("d", [0] * 8), bytearray(8)])
def test_refuses_a_copy(k, u):
    with pytest.raises(kedge.InvalidError, match="new copy each time"):
        k.protect("u", lambda: copy.copy(u))
    k.protect("u", copy.copy(u))
    with pytest.raises(kedge.InvalidError, match="no longer holds"):
        k.restore()


def test_refuses_a_function_that_has_begun_to_copy(k):
    u = np.zeros((4, 4))
    k.protect("u", lambda: np.ascontiguousarray(u))
    u = np.asfortranarray(u)
    with pytest.raises(kedge.InvalidError, match="new copy each time"):
        k.checkpoint(1)


@pytest.mark.parametrize("deferred", [False, True])
def test_a_setter_gets_what_the_getter_gave(k, deferred):
    u = np.ones((900, 900))
    state = {"frozen": np.broadcast_to(np.arange(5.0), 5), "steps": 7}
    k.protect("u", lambda: u[1:-1, 1:-1], setter=lambda saved: np.copyto(u[1:-1, 1:-1], saved))
    for name in state:
        k.protect(name, functools.partial(state.get, name), setter=functools.partial(state.__setitem__, name))
    k.checkpoint(1, deferred=deferred, required=True)
    k.before_write()
    u[:] = 2
    state.update(frozen=np.broadcast_to(0.0, 5), steps=0)
    k.wait()
    k.restore()
    assert (u == np.pad(np.ones((898, 898)), 1, constant_values=2)).all()
    assert (state["frozen"].tolist(), state["steps"]) == ([0, 1, 2, 3, 4], 7)


def test_deferred_saves_the_bytes_at_the_call():
    u = np.ones(1 << 21)
    with connect() as k:
        k.protect("u", u)
        k.checkpoint(1, deferred=True, required=True)
        k.before_write("u")
        u[:] = 2
        k.wait()
    with connect() as k:
        k.protect("u", u)
        k.restore()
    assert (u == 1).all()


@pytest.mark.parametrize(
    ("data", "problem"),
    [
        (np.zeros((4, 4))[:, 1:3], "not contiguous"),
        (np.zeros(4)[::-1], "not contiguous"),
        (np.zeros(4, [("a", "f8"), ("b", "f8")])["a"], "not contiguous"),
        (b"bytes", "read-only"),
        (np.float64(1), "read-only"),
        (np.broadcast_to(np.zeros(3), (3,)), "read-only"),
        (np.array([{}, []], object), "Python objects"),
        (np.zeros(2, [("a", "f8"), ("b", object)]), "Python objects"),
        (np.ma.zeros(3), "masked array"),
        (np.zeros(2, "datetime64[s]"), "int64"),
        ([1.0], "no buffer"),
    ],
)
def test_refuses_what_it_could_not_restore(k, data, problem):
    with pytest.raises(kedge.InvalidError, match=f'"x" .*{problem}'):
        k.protect("x", data)
    with pytest.raises(kedge.InvalidError, match=problem):
        k.checkpoint(1)


def test_refuses_arguments_that_c_would_truncate(k):
    with pytest.raises(kedge.InvalidError, match="NUL"):
        k.protect("a\0b", bytearray(1))
    with pytest.raises(kedge.InvalidError, match="64 bits"):
        k.checkpoint(2**64 + 1)


@pytest.mark.parametrize(
    "let_go", [lambda k: k.unprotect("u"), lambda k: k.protect("u", bytearray(1)), kedge.Client.close]
)
def test_holds_a_buffer_for_as_long_as_the_core_does(k, let_go):
    u = array.array("d", [1, 2])
    k.protect("u", u)
    with pytest.raises(BufferError):
        u.extend([3] * 1000)
    alive = weakref.ref(u)
    del u
    gc.collect()
    assert alive() is not None
    let_go(k)
    assert alive() is None


@pytest.mark.parametrize("part", [lambda u: u, lambda u: u[1:-1], lambda u: u.reshape(2, 4).T])
def test_notices_an_array_that_was_rebound(k, part):
    u = np.zeros(8)
    k.protect("u", part(u))
    u += 1
    assert k.checkpoint(1, required=True)
    u = u + 1
    with pytest.raises(kedge.InvalidError, match='no longer holds the array of region "u"'):
        k.checkpoint(2)
    assert "no longer holds" in k.status().skip_reason
    k.protect("u", u)
    assert k.checkpoint(2, required=True)


def test_memory_that_numpy_does_not_own_needs_no_reference(k):
    memory = (ctypes.c_double * 4)()
    k.protect("u", np.ctypeslib.as_array(memory))
    assert k.checkpoint(1, required=True)


def test_a_closed_client_raises(k):
    k.close()
    with pytest.raises(kedge.InvalidError, match="closed"):
        k.checkpoint(1)


def test_no_agent():
    with pytest.raises(ConnectionError, match="/nonexistent/agent"):
        connect(socket=Path("/nonexistent/agent"))


def test_no_library():
    env = {**os.environ, "KEDGE_LIBRARY": "/nonexistent/libkedge.so"}
    result = subprocess.run([sys.executable, "-c", "import kedge; kedge.Client()"], env=env, capture_output=True)
    assert b"LD_LIBRARY_PATH" in result.stderr


def test_each_result_of_the_header_has_an_exception():
    results = (Path(__file__).parents[2] / "c" / "kedge.h").read_text().split("KEDGE_OK = 0")[1].split("}")[0]
    codes = sorted(int(code) for code in re.findall(r"= (-?\d+)", results))
    assert sorted(kind.code for kind in kedge.Error.__subclasses__()) == codes

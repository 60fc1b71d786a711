"""The calls of a client."""

import array
import ctypes
import functools
import itertools
import mmap
import os
import re
import subprocess
import sys
import tracemalloc
import weakref
from pathlib import Path

import kedge
import numpy as np
import pytest


@pytest.fixture
def resumed(connect, save, monkeypatch):
    """A run that may only continue a checkpoint of u and ice."""
    save({"u": np.ones(4), "ice": {"h": np.ones(2)}})
    monkeypatch.delenv("KEDGE_REPLACE")
    with connect() as k:
        yield k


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


def test_every_kind_of_buffer_comes_back(connect):
    random, state, loaded = np.random.default_rng(1), buffers(), buffers()
    for buffer in state.values():
        raw(buffer)[:] = random.integers(1, 256, raw(buffer).size)
    with connect() as k:
        k.write_path("notes/é.txt").write_text("calm")
        assert k.save(2**40, state, required=True)
        info = k.wait(kedge.Level.DURABLE)
        assert info.step == 2**40
        assert k.status().saved == info
        assert not k.advise().stop

    with connect() as k:
        assert k.probe() == info
        assert k.saved_size("rows") == 3 * 9 * 8
        fields = {(name, raw(buffer).size, False) for name, buffer in state.items()}
        assert set(k.saved_entries()) == fields | {("notes/é.txt", 4, True)}
        with k.load() as saved:
            assert list(saved) == list(state)
            assert saved.get("absent", 7) == 7
            assert k.read_path("notes/é.txt").read_text() == "calm"
            for name, buffer in loaded.items():
                saved.into(name, buffer)
                assert np.array_equal(raw(buffer), raw(state[name])), name
        assert (saved.id, saved.step) == info
        assert not k.layout_changed()

        with pytest.raises(kedge.MismatchError, match="bytearray"), k.load() as saved:
            saved.into("bytearray", shorter := bytearray(10))
        assert not any(shorter)


RECORD = [("salt", "f4"), ("heat", "f4")]


@pytest.mark.parametrize(
    ("value", "other", "difference"),
    [
        (np.ones(4, "M8[s]"), np.zeros(4, "M8[ms]"), "type"),
        (np.ones(4, "m8[s]"), np.zeros(4, "i8"), "type"),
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
def test_loads_only_into_the_same_kind_of_array(k, value, other, difference):
    k.save(1, {"u": value}, required=True)
    k.wait()
    if difference:
        with pytest.raises(kedge.MismatchError, match=f'"u" .* saved with {difference}='), k.load() as saved:
            saved.into("u", other)
        assert not any(other.tobytes())
    else:
        with k.load() as saved:
            saved.into("u", other)
        assert bytes(other) == bytes(value)


VIEWS = [
    lambda a: a.reshape(-1)[:24].reshape(2, 3, 4),
    lambda a: a.reshape(-1)[:24].reshape(4, 3, 2).T,
    lambda a: a[3:1:-1, ::2, 1:5],
    lambda a: a[:4, :2, 5::-2].transpose(1, 2, 0),
]


@pytest.mark.parametrize("source", VIEWS)
def test_a_load_goes_by_index_and_leaves_the_gaps(k, source):
    u = np.arange(216.0).reshape(6, 6, 6)
    k.save(1, {"u": source(u)}, required=True)
    k.wait()
    with k.load() as saved:
        for target in VIEWS:
            got, due = np.full((2, 6, 6, 6), -1.0)
            saved.into("u", target(got))
            target(due)[...] = source(u)
            assert np.array_equal(got, due)


@pytest.mark.parametrize("snapshot", ["auto", "copy"])
def test_saves_the_values_at_the_call(connect, snapshot):
    u, v, days = np.zeros(1 << 23), np.ones(1 << 23), [1]
    with connect(snapshot=snapshot) as k:
        for step in 1, 2, 3:
            u, v = v, u
            u[:] = step
            k.save(step, {"u": u, "temporary": u + 10, "days": days}, required=True)
            u[:] = np.full(1 << 23, -1.0)
            days.append(0)
            k.wait()
        with k.load() as saved:
            assert (saved["u"] == 3).all()
            assert (saved["temporary"] == 13).all()
            assert saved["days"] == [1, 0, 0]


def test_a_value_may_change_in_every_way_between_saves(k):
    a = np.arange(16).reshape(4, 4)
    for value in (
        a,
        a.T,
        a[::-1],
        a.view("f8"),
        a.view("m8[s]"),
        a.view("m8[h]"),
        a[:2],
        1,
        1.0,
        np.float64(1),
        "a",
        b"a",
    ):
        k.save(1, {"x": value}, required=True)
        k.wait()
        with k.load() as saved:
            assert (type(saved["x"]), repr(saved["x"])) == (type(value), repr(value))


def test_no_array_is_copied_on_its_way(k):
    u = np.ones((2000, 2000))
    tracemalloc.start()
    k.save(1, {"whole": u, "inner": u[1:-1, 1:-1], "nested": {"u": u}}, required=True)
    k.wait()
    with k.load() as saved:
        saved.into("whole", u)
        saved.into("inner", u[1:-1, 1:-1])
        saved.into("nested/u", u)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < u.nbytes / 10


@pytest.mark.parametrize(
    ("snapshot", "then"), [("copy", lambda k: None), ("auto", kedge.Client.wait), ("auto", kedge.Client.close)]
)
def test_lets_go_of_an_array_once_it_is_copied(connect, snapshot, then):
    with connect(snapshot=snapshot) as k:
        alive = weakref.ref(u := np.ones(1 << 23))
        k.save(1, {"u": u}, required=True)
        del u
        then(k)
        assert alive() is None


@pytest.mark.parametrize("dtype", ["u1", "f4", "f8"])
def test_views_with_their_axes_in_any_order_come_back(k, dtype):
    u = np.arange(35 * 3 * 70 * 37).astype(dtype).reshape(35, 3, 70, 37)
    views = {f"{axes}": u.transpose(axes)[1:, ::-1] for axes in itertools.permutations(range(4))}
    same = {f"same {name}": kedge.Same(view) for name, view in views.items()}
    copies = {f"copy {name}": kedge.Same(view.copy()) for name, view in views.items()}
    k.save(1, {**views, **same, **copies}, required=True)
    k.wait()
    with k.load() as saved:
        for name, view in views.items():
            assert np.array_equal(saved[name], view)
            assert np.array_equal(saved[f"same {name}"], view)
            assert np.array_equal(saved[f"copy {name}"], view)
            compared = [saved._keys(f"{kind} {name}") | {"order": ""} for kind in ("same", "copy")]
            assert compared[0] == compared[1]


def test_a_checkpoint_with_no_values_is_still_one(connect, save):
    save({}, step=0)
    with connect() as k, k.load() as saved:
        assert saved
        assert (saved.step, len(saved)) == (0, 0)


def load_until(k, error):
    with k.load() as saved:
        dict(saved)
        raise error


@pytest.mark.parametrize("error", [ZeroDivisionError("\0\ud800"), KeyboardInterrupt()])
def test_after_an_exception_in_a_load_only_another_load_will_do(resumed, error):
    with pytest.raises(type(error)):
        load_until(resumed, error)
    with pytest.raises(kedge.UnsafeError):
        resumed.save(2, {"u": np.zeros(4)})
    with resumed.load() as saved:
        state = dict(saved)
    assert resumed.save(2, state, required=True)


@pytest.mark.parametrize(
    "target", [b"a" * 32, np.float64(1), np.broadcast_to(0.0, 4), [0.0] * 4, np.ma.zeros(4), np.zeros(5)]
)
def test_a_refused_target_fails_the_load_even_if_that_is_caught(resumed, target):
    with pytest.raises(kedge.Error, match='"u"'), resumed.load() as saved, pytest.raises(kedge.Error):
        saved.into("u", target)


@pytest.mark.parametrize("copy", [lambda u: u[[0, 1, 2, 3]], lambda u: u.copy()[:4], lambda u: u[u < 4]])
def test_refuses_to_load_into_a_temporary(resumed, copy):
    with pytest.raises(kedge.InvalidError, match="nothing holds"), resumed.load() as saved:
        saved.into("u", copy(np.arange(8.0)))
    # Here the caller holds the copy throughout the call, as it always does before Python 3.11.
    with pytest.raises(kedge.InvalidError, match="nothing holds"), resumed.load() as saved:
        functools.partial(saved.into, "u")(copy(np.arange(8.0)))
    with pytest.raises(kedge.UnsafeError, match="could not restore"):
        resumed.save(2, {"u": np.zeros(4)})


def test_loads_through_an_array_that_is_freed_after_use(resumed):
    def doubled(saved):
        saved.into("u", scratch := np.zeros(4))
        return 2 * scratch

    with resumed.load() as saved:
        assert [doubled(saved).sum() for _ in range(3)] == [8, 8, 8]


def test_a_saved_value_is_left_behind_only_on_purpose(resumed):
    with resumed.load() as saved:
        u = saved["u"]
    with pytest.raises(kedge.UnsafeError, match='"ice"'):
        resumed.save(2, {"u": u, "ice": {"h": np.zeros(2)}})
    resumed.drop("ice")
    assert resumed.save(2, {"u": u}, required=True)


def test_calls_out_of_place(resumed):
    with resumed.load() as saved:
        with pytest.raises(kedge.InvalidError, match="under way"):
            resumed.save(2, {"u": (u := np.zeros(4))})
        with pytest.raises(kedge.InvalidError, match="under way"), resumed.load():
            pass
    with pytest.raises(kedge.InvalidError, match="has ended"):
        saved["u"]
    with resumed.load(), pytest.raises(kedge.InvalidError, match="has ended"):
        saved.into("u", u)
    assert not u.any()


@pytest.mark.parametrize(
    ("step", "state", "problem"),
    [
        (1, {"a\0b": 1}, "NUL"),
        (1, {"\ud800": 1}, "UTF-8"),
        (1, {7: 1}, "string"),
        (1, [1], "dict"),
        (1, {"a": {"b": np.zeros(1)}, "a/b": 1}, "twice"),
        (2**64 + 1, {}, "64 bits"),
        (1.5, {}, "whole number"),
    ],
)
def test_refuses_bad_arguments(k, step, state, problem):
    with pytest.raises(kedge.InvalidError, match=problem):
        k.save(step, state)


def test_an_output_is_cut_back_and_is_no_value(connect, tmp_path):
    with connect() as k:
        path = k.output_path(tmp_path / "log")
        path.write_text("1\n")
        k.save(1, {"n": 1}, required=True)
        k.wait()
        with path.open("a") as log:
            log.write("2\n")
    with connect() as k:
        path = k.output_path(tmp_path / "log")
        with k.load() as saved:
            assert dict(saved) == {"n": 1}
        assert path.read_text() == "1\n"


@pytest.mark.parametrize("name", ["protect", "protect_output", "unprotect", "checkpoint", "restore", "before_write"])
def test_a_removed_call_names_the_way_on(k, name):
    with pytest.raises(AttributeError, match=r"removed.*(save|load|output_path)"):
        getattr(k, name)


def test_a_closed_client_raises(k):
    k.close()
    with pytest.raises(kedge.InvalidError, match="closed"):
        k.save(1, {})


def test_no_agent(connect):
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


def test_a_resized_buffer_takes_every_byte(connect):
    with connect(snapshot="copy") as k:
        for step, mebibytes in enumerate([65, 99, 3, 80, 270, 66], 1):
            u = np.arange((mebibytes << 17) + step) + step
            k.save(step, {"u": u}, required=True)
            k.wait()
            with k.load() as saved:
                assert np.array_equal(saved["u"], u)

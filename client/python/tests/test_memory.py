"""A restore takes no more memory than the manual says, and working in pieces changes no result."""

import contextlib
import hashlib
import random
import tracemalloc
import types

import numpy as np
import pytest
from kedge._pieces import Move, digest, move_all
from kedge._region import Region
from kedge._source import Source, deliver

SIDE = 2000
SIZE = 8 * SIDE * SIDE


@pytest.fixture(autouse=True)
def traced():
    tracemalloc.start()
    yield
    tracemalloc.stop()


@contextlib.contextmanager
def room_for(copies):
    tracemalloc.reset_peak()
    before = tracemalloc.get_traced_memory()[0]
    yield
    assert tracemalloc.get_traced_memory()[1] - before < (copies + 0.5) * SIZE


def restore(sources, saved, step=0):
    filled = {name: source.region(True, lambda: None) for name, source in sources.items()}
    for name, region in filled.items():
        np.frombuffer(region.memory(), np.asarray(saved[name]).dtype)[:] = saved[name]
    deliver(sources, filled, step)


@pytest.mark.parametrize(("gaps", "copies"), [(True, 1), (False, 2)])
@pytest.mark.parametrize("factor", [1, 2])
def test_a_setter_costs_no_copies_for_comparing(gaps, copies, factor):
    u = np.zeros((SIDE, SIDE + gaps))[:, :SIDE]
    source = Source(lambda: u, lambda saved: np.multiply(saved, factor, out=u))
    source.region(False, lambda: None)  # as protect does
    with room_for(copies):
        restore({"u": source}, {"u": 3.0})
    assert (u == 3 * factor).all()


def test_levels_trade_places_without_copies():
    levels, now = np.zeros((2, SIDE, SIDE)), np.zeros(1, int)
    sources = {n: Source(lambda n=n: levels[(now[0] + n) % 2], None) for n in range(2)}
    with room_for(0):
        restore({**sources, "now": Source(lambda: now, None)}, {0: 1.0, 1: 2.0, "now": 1})
    assert (levels[1] == 1).all()
    assert (levels[0] == 2).all()


def test_a_value_that_makes_its_array_is_asked_once():
    class OnDevice:
        def __array__(self, dtype=None, copy=None):
            return np.ones((SIDE, SIDE))

    with room_for(1):
        Source(OnDevice, print).region(False, lambda: None)


def test_the_look_for_a_late_step_holds_two_copies_at_most():
    model = types.SimpleNamespace(levels=np.zeros((2, SIDE, SIDE)), step=0)
    source = Source(lambda: model.levels[model.step % 2].copy(), lambda saved: np.copyto(model.levels, saved))
    restore({"u": source}, {"u": 1.0}, step=5)
    model.step = 6
    with room_for(2):
        assert not source.late_step.has_misled(6)


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
@pytest.mark.parametrize("kind", ["u1", ">f8", "M8[s]", "S40", "U2", np.dtype("u1,f8", align=True)])
def test_a_digest_is_that_of_the_bytes_in_order(monkeypatch, kind):
    monkeypatch.setattr("kedge._pieces._PIECE_BYTES", 16)
    a = np.frombuffer(random.Random(0).randbytes(210 * np.dtype(kind).itemsize), kind).reshape(5, 6, 7)
    views = a, a.T, a[::-1, 1:, ::2], a[:1, :1, ::3], a[:0], a[1, 2, 3, ...], np.broadcast_to(a[0, 0], (3, 7))
    for view in (*views, np.asmatrix(a[0])[:, ::2], np.array([None] * 9)):
        assert digest(view) == hashlib.sha256(view.tobytes()).digest()


@pytest.mark.parametrize("grid", [1, 16])
def test_moves_read_every_value_before_they_write_any(monkeypatch, grid):
    monkeypatch.setattr("kedge._pieces._PIECE_BYTES", 8)
    monkeypatch.setattr("kedge._pieces._LEAST_PIECE_BYTES", 3)
    draw = random.Random(0)
    for _ in range(1000):
        before = draw.randbytes(96)
        memory, due, moves = memoryview(bytearray(before)), bytearray(before), []
        for _ in range(draw.randint(0, 4)):
            size = draw.randint(1, 20)
            old, new = (slice(start, start + size) for start in draw.sample(range(0, 76, grid), 2))
            moves.append(Move(draw.choice([before[old], Region(memory[old])]), Region(memory[new])))
            due[new] = before[old]
        move_all(moves)
        assert memory == due

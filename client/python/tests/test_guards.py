"""What cannot come back as it was is refused, and the idioms that can are not."""

import collections
import contextlib
import itertools
import types
import weakref

import kedge
import numpy as np
import pytest
from kedge._region import UnfitError
from kedge._source import Source, deliver
from test_client import connect


@pytest.fixture
def k():
    with connect() as client:
        client.protect("step", step := np.zeros(1))
        client.checkpoint(0, required=True)
        client.wait()
        yield client
        del step


def start(k, **arrays):
    """Restores a checkpoint that has these arrays."""
    for name, array in arrays.items():
        k.protect(name, array)
    k.checkpoint(0, required=True)
    k.wait()
    k.restore()


class Slotted:
    __slots__ = ("u", "unset", "v")


def swap_variables(k):
    u, v = np.zeros(4), np.ones(4)
    fields = {"u": u, "v": v}
    start(k, **fields)
    u, v = v, u
    k.checkpoint(1)


def swap_with_later_scratch(k):
    u = np.zeros((4, 4))
    start(k, u=u[1:-1])
    new = np.empty_like(u)
    u, new = new, u
    k.checkpoint(1)


def swap_slots(k):
    model = Slotted()
    model.u, model.v = np.zeros(4), np.ones(4)
    start(k, u=model.u, v=model.v)
    model.u, model.v = model.v, model.u
    k.checkpoint(1)


def swap_states(k):
    old, new = (types.SimpleNamespace(u=np.zeros(4)) for _ in range(2))
    start(k, u=old.u, v=new.u)
    old, new = new, old
    k.checkpoint(1)


def swap_states_under_other_names(k):
    old, new = (types.SimpleNamespace(field=np.zeros(4)) for _ in range(2))
    start(k, u=old.field, v=new.field)
    old, new = new, old
    k.checkpoint(1)


def swap_the_regions_own_names(k):
    u, v = both = [np.zeros(4), np.ones(4)]
    start(k, u=both[0], v=both[1])
    u, v = v, u
    k.checkpoint(1)


def rotate_list(k):
    levels = [np.zeros(4) for _ in range(3)]
    start(k, u=levels[0], v=levels[1], w=levels[2])
    levels = levels[1:] + levels[:1]
    k.checkpoint(1)


def rotate_deque(k):
    levels = collections.deque(np.zeros((3, 4)))
    start(k, u=levels[0], v=levels[1], w=levels[2])
    levels.rotate()
    k.checkpoint(1)


FIRST, SECOND = np.zeros(4), np.ones(4)


def swap_arguments(k, a, b):
    start(k, u=a, v=b)
    a, b = b, a
    k.checkpoint(1)


def swap_the_callers_variables(k):
    first, second = np.zeros(4), np.ones(4)
    swap_arguments(k, first, second)


def swap_the_callers_attributes(k):
    model = types.SimpleNamespace(first=np.zeros(4), second=np.ones(4))
    swap_arguments(k, model.first, model.second)


def swap_the_callers_globals(k):
    swap_arguments(k, FIRST, SECOND)


def swap_in_an_object_what_its_maker_names(k):
    first, second = np.zeros(4), np.ones(4)
    model = types.SimpleNamespace(a=first, b=second)
    start(k, u=model.a, v=model.b)
    model.a, model.b = model.b, model.a
    k.checkpoint(1)


def swap_states_that_a_list_holds(k):
    old, new = levels = [types.SimpleNamespace(field=np.zeros(4)) for _ in range(2)]
    start(k, u=levels[0].field, v=levels[1].field)
    old, new = new, old
    k.checkpoint(1)


def swap_behind_diagnostics(k):
    _read = [[(0.0, 1.0)] * 1000 for _ in range(9)]
    _written = [[] for _ in range(9)]
    run = types.SimpleNamespace(**{f"setting{n}": n for n in range(2000)})
    run.model = types.SimpleNamespace(u=np.zeros(4), v=np.ones(4))
    start(k, u=run.model.u, v=run.model.v)
    for series in _written:
        series.extend(np.arange(1000.0))
    run.model.u, run.model.v = run.model.v, run.model.u
    k.checkpoint(1)


def swap_with_a_scratch_array_behind_trails(k):
    trails = [[np.zeros(4)] for _ in range(9)]
    model = types.SimpleNamespace(u=np.zeros(4))
    run = types.SimpleNamespace(solver=types.SimpleNamespace(scratch=np.ones(4)))
    start(k, u=model.u)
    for trail in trails:
        trail.extend(np.zeros((1000, 4)))
    model.u, run.solver.scratch = run.solver.scratch, model.u
    k.checkpoint(1)


def swap_class_attributes(k):
    class Grid:
        u, v = np.zeros(4), np.ones(4)

    start(k, u=Grid.u, v=Grid.v)
    Grid.u, Grid.v = Grid.v, Grid.u
    k.checkpoint(1)


def swap_in_an_array_of_objects(k):
    levels = np.empty(2, object)
    levels[0], levels[1] = np.zeros(4), np.ones(4)
    start(k, u=levels[0], v=levels[1])
    levels[0], levels[1] = levels[1], levels[0]
    k.checkpoint(1)


def two_states(k):
    levels = [types.SimpleNamespace(field=np.zeros(4)) for _ in range(2)]
    for name, state in zip("uv", levels):
        k.protect(name, state.field)
    k.checkpoint(0, required=True)
    k.wait()
    return levels


def swap_states_in_a_loop(k):
    old, new = _levels = two_states(k)
    k.restore()
    for step in 1, 2:
        old, new = new, old
        k.checkpoint(step)


def reverse_the_list_that_aliases_come_from(k):
    old, new = levels = two_states(k)
    k.restore()
    for step in 1, 2:
        levels.reverse()
        old, new = levels
        new.field += old.field
        k.checkpoint(step)


def use_aliases_before_they_are_worked_out(k):
    old, new = levels = two_states(k)
    k.restore()
    for step in 1, 2:
        new.field += old.field
        old, new = levels[step % 2], levels[1 - step % 2]
        k.checkpoint(step)


def use_aliases_in_a_closure(k):
    def advance():
        new.field += old.field

    old, new = levels = two_states(k)
    k.restore()
    for step in 1, 2:
        advance()
        old, new = levels[step % 2], levels[1 - step % 2]
        k.checkpoint(step)


def swap_through_the_call_that_saves(k):
    def advance(levels, a, b):
        k.checkpoint(1, required=True)
        return b, a

    old, new = levels = two_states(k)
    k.restore()
    for _ in 1, 2:
        old, new = advance(levels, old, new)


def swap_through_another_variable(k):
    old, new = levels = two_states(k)
    k.restore()
    pair = None
    for step in 1, 2:
        old, new = pair or levels[::-1]
        pair = new, old
        k.checkpoint(step)


def swap_in_a_generator(k):
    def leapfrog(a, b):
        for step in 1, 2:
            a, b = b, a
            yield step, a, b

    old, new = _levels = two_states(k)
    k.restore()
    for taken in leapfrog(old, new):
        step, old, new = taken
        k.checkpoint(step)


@pytest.mark.parametrize(
    "program",
    [
        swap_states_in_a_loop,
        reverse_the_list_that_aliases_come_from,
        use_aliases_before_they_are_worked_out,
        use_aliases_in_a_closure,
        swap_through_the_call_that_saves,
        swap_through_another_variable,
        swap_in_a_generator,
        swap_the_callers_variables,
        swap_the_callers_attributes,
        swap_the_callers_globals,
        swap_in_an_object_what_its_maker_names,
        swap_states_that_a_list_holds,
        swap_variables,
        swap_with_later_scratch,
        swap_slots,
        swap_class_attributes,
        swap_in_an_array_of_objects,
        swap_behind_diagnostics,
        swap_with_a_scratch_array_behind_trails,
        swap_states,
        swap_states_under_other_names,
        swap_the_regions_own_names,
        rotate_list,
        rotate_deque,
    ],
)
def test_refuses_arrays_that_have_traded_names(k, program):
    with pytest.raises(kedge.InvalidError, match="traded names"):
        program(k)


def alias_by_parity(k):
    old, new = a, b = np.zeros(4), np.ones(4)
    start(k, u=a, v=b)
    old, new = new, old
    return k.checkpoint(1, required=True)


def alias_time_levels(k):
    old, new = levels = np.zeros((2, 4))
    start(k, u=levels)
    old, new = new, old
    return k.checkpoint(1, required=True)


def alias_a_work_array(k):
    source, target = pressure, _work = np.zeros(4), np.ones(4)
    start(k, u=pressure)
    source, target = target, source
    pressure[:] = source
    return k.checkpoint(1, required=True)


def reorder_a_list(k):
    tracers = {"u": np.zeros(4), "v": np.ones(4)}
    order = list(tracers.values())
    start(k, **tracers)
    order.reverse()
    return k.checkpoint(1, required=True)


def use_a_variable_again(k):
    start(k, u=(data := np.zeros(4)))
    model = types.SimpleNamespace(u=data)
    data = np.ones(4)
    model.u += data
    return k.checkpoint(1, required=True)


def alias_globals(k):
    old, new = FIRST, SECOND
    start(k, u=old, v=new)
    old, new = SECOND, FIRST
    return k.checkpoint(1, required=True)


def alias_attributes(k):
    def resume(state):
        start(k, u=state.a, v=state.b)

    model = types.SimpleNamespace(a=np.zeros(4), b=np.ones(4))
    old, new = model.a, model.b
    resume(model)
    old, new = new, old
    return k.checkpoint(1, required=True)


def alias_globals_in_a_generator(k):
    old, new = ((FIRST, SECOND)[i] for i in (0, 1))
    start(k, u=old, v=new)
    old, new = ((FIRST, SECOND)[i] for i in (1, 0))
    return k.checkpoint(1, required=True)


def alias_states_at_each_step(k):
    old, new = levels = two_states(k)
    k.restore()
    for step in 1, 2, 3:
        old, new = levels[step % 2], levels[1 - step % 2]
        new.field += old.field
        k.checkpoint(step, required=True)
    return True


def alias_states_and_save_in_a_helper(k):
    def save(step):
        k.checkpoint(step, required=True)

    old, new = levels = two_states(k)
    k.restore()
    for step in 1, 2, 3:
        old, new = levels[:: -1 if step % 2 else 1]
        new.field += old.field
        save(step)
    return True


@pytest.mark.parametrize(
    "program",
    [
        alias_globals_in_a_generator,
        alias_states_at_each_step,
        alias_states_and_save_in_a_helper,
        alias_by_parity,
        alias_time_levels,
        alias_a_work_array,
        reorder_a_list,
        use_a_variable_again,
        alias_globals,
        alias_attributes,
    ],
)
def test_accepts_aliases_that_move(k, program):
    assert program(k)


def test_refuses_a_trade_in_a_launch_that_never_restores():
    u, v = np.zeros(4), np.ones(4)
    with connect() as k:
        k.protect("u", u)
        k.protect("v", v)
        u, v = v, u
        with pytest.raises(kedge.InvalidError, match="traded names"):
            k.checkpoint(1)


def test_refuses_a_trade_of_arrays_that_were_protected_after_the_restore(k):
    k.restore()
    u, v = np.zeros(4), np.ones(4)
    k.protect("u", u)
    k.protect("v", v)
    u, v = v, u
    with pytest.raises(kedge.InvalidError, match="traded names"):
        k.checkpoint(1)
    k.protect("w", _w := np.zeros(9))
    with pytest.raises(kedge.InvalidError, match="traded names"):
        k.checkpoint(1)


def test_refuses_a_trade_after_a_restore_that_failed(k):
    u, v = np.zeros(4), np.ones(4)
    with connect() as second:
        second.protect("u", u)
        second.protect("v", v)
        with pytest.raises(kedge.MismatchError):
            second.restore()
        u, v = v, u
        with pytest.raises(kedge.InvalidError, match="traded names"):
            second.checkpoint(1, replace=True)


def test_accepts_a_program_that_protects_each_new_level_before_it_swaps(k):
    u, v = np.zeros(4), np.ones(4)
    start(k, u=u)
    for step in 1, 2, 3:
        k.unprotect("u")
        k.protect("u", v)
        u, v = v, u
        assert k.checkpoint(step, required=True)


def test_accepts_a_trade_before_the_restore_and_arrays_that_are_protected_again():
    u, v = np.zeros(4), np.ones(4)
    with connect() as k:
        for _ in range(2):
            u, v = v, u
            k.protect("u", u)
            k.protect("v", v)
        k.checkpoint(1, required=True)
        k.wait()
    with connect() as k:
        k.protect("u", u)
        k.protect("v", v)
        u, v = v, u
        k.restore()
        assert k.checkpoint(2)


def test_accepts_arrays_that_keep_their_names(k):
    u, v = np.zeros(4), np.ones(4)
    for name, array in {"u": u, "v": v}.items():
        k.protect(name, array)
    start(k)
    for array in v, u:  # a loop's variable moves
        array += 1
    assert k.checkpoint(1, required=True)
    for _ in range(2):  # an even number of swaps
        u, v = v, u
    now, later = (u, v)[::-1]  # names that are worked out after the restore
    assert k.checkpoint(2, required=True)
    u, v = now, later
    k.protect("u", u)
    k.protect("v", v)
    assert k.checkpoint(3, required=True)


def test_the_search_keeps_nothing_alive(k):
    u, scratch = np.zeros(4), np.zeros(4)
    start(k, u=u)
    k.checkpoint(1, required=True)
    gone = weakref.ref(scratch)
    del scratch
    assert gone() is None


def test_the_search_leaves_a_kept_copy_of_the_locals(k):
    u = np.zeros(4)
    settings = locals()
    start(k, u=u)
    assert "u" in settings


@pytest.mark.parametrize(
    "value", [b"\3\0\5\0\0", b"\0", b"", "text", [0.1, 7], [[1, 2.5], np.ones(2, "f4")], 2**63 + 1]
)
def test_a_setter_gets_the_exact_value(k, value):
    got = []
    k.protect("value", lambda: value, setter=got.append)
    start(k)
    assert bytes(got[0]) == value if isinstance(value, bytes) else np.array_equal(got[0], value)


@pytest.mark.parametrize(
    "value",
    [
        *([2**63 + 1, 1], (0.5, 2**53 + 1), [b"a\0", b"bc"], "a\0", [1, "a"], [np.uint64(2**63 + 1), np.int64(1)]),
        [[np.ma.masked_array([1, 2], [0, 1])]],
    ],
)
def test_refuses_a_value_that_an_array_would_change(k, value):
    with pytest.raises(kedge.InvalidError, match="would change"):
        k.protect("value", lambda: value, setter=print)


def test_judges_masked_records_in_a_list_by_their_masks(k):
    value = [np.ma.masked_array(np.zeros(2, "i4,f8"), mask=False)]
    k.protect("value", lambda: value, setter=print)
    value[0][1] = np.ma.masked
    with pytest.raises(kedge.InvalidError, match="masks"):
        k.protect("value", lambda: value, setter=print)


@pytest.mark.parametrize("kinds", itertools.product(("none", "fills", "keeps"), repeat=3))
def test_levels_come_back_with_any_mix_of_setters(kinds):
    def level(n):
        def setter(saved):
            if kinds[n] == "fills":
                levels[(now[0] + n) % 3][:] = saved
            else:
                levels[(now[0] + n) % 3] = saved

        return Source(lambda: levels[(now[0] + n) % 3], None if kinds[n] == "none" else setter)

    for order, saved_now in itertools.product(itertools.permutations(range(4)), range(3)):
        levels, now = [np.zeros(2) for _ in range(3)], [0]
        made = [*map(level, range(3)), Source(lambda now=now: now[0], lambda saved, now=now: now.insert(0, int(saved)))]
        sources = {str(n): made[n] for n in order}
        filled = {name: source.region(True, lambda: None) for name, source in sources.items()}
        for name, region in filled.items():
            region.memory()[:] = np.array(saved_now if name == "3" else [int(name) + 1.0] * 2).tobytes()
        deliver(sources, filled, 0)
        assert [levels[(saved_now + n) % 3][0] for n in range(3)] == [1, 2, 3], (order, saved_now)


def restore_into(sources, saved, step=0):
    filled = {name: source.region(True, lambda: None) for name, source in sources.items()}
    for name, region in filled.items():
        region.memory()[:] = np.asarray(saved[name]).tobytes()
    deliver(sources, filled, step)


@pytest.mark.parametrize("kinds", itertools.product(("none", "copies", "converts"), repeat=3))
def test_levels_come_back_whatever_their_setters_write_or_return(kinds):
    def level(n):
        def own():
            return model.levels[(model.now + n) % 4]

        def keep(saved):
            model.levels[(model.now + n) % 4] = saved

        if kinds[n] == "copies":
            return Source(lambda: own().copy(), lambda saved: np.copyto(own(), saved))
        return (
            Source(own, None)
            if kinds[n] == "none"
            else Source(lambda: own().astype("f4" if own().any() else "f8"), keep)
        )

    def set_now(saved):
        model.now = int(saved)
        model.levels[(model.now + 3) % 4][:] = 0  # the scratch level

    model = types.SimpleNamespace()
    for order, now in itertools.product(itertools.permutations(range(4)), range(4)):
        model.levels, model.now = [np.zeros(2) for _ in range(4)], 0
        made = [*map(level, range(3)), Source(lambda: model.now, set_now)]
        restore_into({n: made[n] for n in order}, [[1.0] * 2, [2.0] * 2, [3.0] * 2, now])
        assert [model.levels[(now + n) % 4][0] for n in range(3)] == [1, 2, 3], (order, now)


@pytest.mark.parametrize("spoils", [False, True])
def test_a_value_too_large_to_keep_aside_is_whole_or_refused(monkeypatch, spoils):
    monkeypatch.setattr("kedge._source._SPARE_BYTES", 0)
    model = types.SimpleNamespace(levels=np.zeros((2, 100)), now=0)

    def turn_to(saved):
        model.now = int(saved)
        if spoils:
            model.levels[1 - model.now] = 0

    sources = {"u": Source(lambda: model.levels[model.now], None), "now": Source(lambda: model.now, turn_to)}
    with pytest.raises(UnfitError, match="written over") if spoils else contextlib.nullcontext():
        restore_into(sources, {"u": np.ones(100), "now": 1})
        assert model.levels[1].all()


@pytest.mark.parametrize("now", [0, 1])
def test_what_a_setter_writes_into_a_halo_stays(now):
    def set_time(saved):
        model.time = model.levels[model.now][0] = float(saved)

    model = types.SimpleNamespace(levels=np.zeros((2, 2)), now=0, time=0.0)
    sources = {
        "u": Source(lambda: model.levels[model.now], None),
        "time": Source(lambda: model.time, set_time),
        "now": Source(lambda: model.now, lambda saved: setattr(model, "now", int(saved))),
    }
    restore_into(sources, {"u": [4.0, 1.0], "now": now, "time": 5.0})
    assert list(model.levels[now]) == [5, 1]


def test_a_setter_is_called_once_if_no_other_undoes_it():
    clock, calls = itertools.count(), []
    sources = {"clock": Source(lambda: next(clock), calls.append), "kept": Source(lambda: 0, calls.append)}
    restore_into(sources, {"clock": 50, "kept": 7})
    assert calls == [50, 7]


@pytest.mark.parametrize(("head", "sets", "refused"), [(1, True, False), (0, True, False), (5, False, True)])
def test_an_index_that_was_restored_is_not_taken_for_the_step(head, sets, refused):
    model = types.SimpleNamespace(head=0, ring=np.zeros((12, 2)))
    u = Source(lambda: model.ring[model.head], None)
    index = Source(lambda: model.head, lambda saved: sets and setattr(model, "head", int(saved)))
    restore_into({"u": u, "head": index}, {"u": [1.0, 1.0], "head": head}, step=5)
    model.head = 6
    assert u.late_step.has_misled(6) == refused


@pytest.mark.parametrize("set_from", ["restore", "probe", "nothing"])
def test_refuses_a_run_whose_function_needed_the_step_before_it_was_set(k, set_from):
    model = types.SimpleNamespace(levels=np.zeros((2, 4)), step=7)
    k.protect("now", lambda: model.levels[model.step % 2])
    k.protect("copy", lambda: model.levels[0] * model.step, setter=lambda _: None)
    k.checkpoint(7, required=True)
    k.wait()
    model.step = k.probe().step if set_from == "probe" else 0
    k.restore()
    model.step = 3 if set_from == "nothing" else 10
    for _ in 1, 2:
        with pytest.raises(kedge.InvalidError) if set_from == "restore" else contextlib.nullcontext():
            k.checkpoint(10, required=True)


@pytest.mark.parametrize("with_setters", [False, True])
def test_functions_that_depend_on_a_restored_index_get_their_values(k, with_setters):
    model = types.SimpleNamespace(levels=np.array([[1.0, 2.0], [3.0, 4.0]]), now=1)
    for name, back in ("new", 0), ("old", 1):

        def level(back=back):
            return model.levels[model.now - back]

        k.protect(name, level, setter=(lambda saved, level=level: np.copyto(level(), saved)) if with_setters else None)
    k.protect("now", lambda: model.now, setter=lambda saved: setattr(model, "now", int(saved)))
    k.checkpoint(1, required=True)
    k.wait()
    model.levels[:], model.now = 0, 0
    k.restore()
    assert (model.levels.tolist(), model.now) == ([[1, 2], [3, 4]], 1)


@pytest.mark.parametrize(
    ("first", "later"),
    [(1, 2**63 + 1), (0, 0.5), ("a", "abc"), (b"", b"a\0"), (b"abc", b""), ([], [1, 2]), ([1.0], [])],
)
def test_a_plain_value_may_change_its_type_and_length(k, first, later):
    values = [later]
    k.protect("value", lambda: values[-1], setter=values.append)
    k.checkpoint(1, required=True)
    k.wait()
    values.append(first)
    k.restore()
    assert (bytes(values[-1]) if isinstance(later, bytes) else values[-1].tolist()) == later

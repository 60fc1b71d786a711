"""Ranks hold an array that is the same on all in different orders. test/reshard runs this with a cluster."""

from __future__ import annotations

import os
from typing import Any

import kedge
import numpy as np
import pytest
from test_arrays import launch

# It spans several chunks, and no two of its extents are equal.
TABLE = np.random.default_rng(1).random((301, 67, 45), "f4")
NINE = np.arange(2**8 * 3).reshape([2] * 8 + [3])


def fortran_view(values: Any) -> Any:
    return np.asfortranarray(np.pad(values, 1))[(slice(1, -1),) * values.ndim]


ORDERS = [np.array, fortran_view, np.asfortranarray, lambda values: values.swapaxes(0, 1).copy().swapaxes(0, 1)]


@pytest.mark.parametrize("first", range(len(ORDERS)))
def test_any_order_is_saved_and_comes_back(first: int) -> None:
    def save(rank: int, k: kedge.Client) -> None:
        table = ORDERS[(first + rank) % len(ORDERS)](TABLE)
        nine = ORDERS[rank % 2](NINE)
        k.save(first, {"table": kedge.Same(table), "nine": kedge.Same(nine)}, required=True, replace=True)
        k.wait(kedge.Level.DURABLE)

    def load(rank: int, k: kedge.Client) -> None:
        table = ORDERS[rank % len(ORDERS)](np.zeros_like(TABLE))
        with k.load() as saved:
            saved.into("table", kedge.Same(table))
            assert np.array_equal(saved["table"], TABLE)
            assert np.array_equal(saved["nine"], NINE)
        assert np.array_equal(table, TABLE)

    launch(4, save)
    for size in 4, 1, 5:
        launch(size, load)
    stored = kedge.open(os.environ["KEDGE_STORE"], step=first)
    assert np.array_equal(stored["table"][...], TABLE)
    assert np.array_equal(stored["table"][7:200:3, ::-2, 5], TABLE[7:200:3, ::-2, 5])
    for rank in range(4):
        assert np.array_equal(stored.rank(rank)["table"][...], TABLE)


def with_one_other_value(values: Any) -> Any:
    other = fortran_view(values)
    other[-1, -1] += 1
    return other


@pytest.mark.parametrize("other", [with_one_other_value, np.transpose])
def test_other_values_are_refused_in_another_order(other: Any) -> None:
    square = TABLE[:45, 0].copy()

    def save(rank: int, k: kedge.Client) -> None:
        def save_and_wait() -> None:
            k.save(9, {"table": kedge.Same(other(square) if rank else square)}, required=True, replace=True)
            k.wait()

        with pytest.raises(kedge.Error, match="hold different"):
            save_and_wait()

    launch(2, save)

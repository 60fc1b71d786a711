"""The sum by which ranks compare an array."""

from __future__ import annotations

import itertools
from collections.abc import Iterator
from typing import Any

import kedge
import numpy as np
import pytest

TYPES = ["u1", "i2", "f4", "f8", "c16", "S3", "V6", "V12"]
SHAPES = [(2, 2), (3, 5, 2), (67, 35), (35, 3, 70), (1031, 3), (3, 1, 1031), (600, 300), (2, 3, 2, 3, 2, 3, 2, 3, 2)]


def sums(k: kedge.Client, arrays: list[Any]) -> list[str]:
    k.save(1, {str(i): kedge.Same(array) for i, array in enumerate(arrays)}, required=True)
    k.wait()
    with k.load() as saved:
        for i, array in enumerate(arrays):
            assert np.array_equal(saved[str(i)], array)
        return [saved._keys(str(i))["same"] for i in range(len(arrays))]


def layouts(values: Any) -> Iterator[Any]:
    """Copies with the axes in several orders: dense, backwards and with gaps."""
    axes = list(range(values.ndim))
    for order, step in itertools.product([axes, axes[::-1], axes[1:] + axes[:1]], [1, -1, 2]):
        memory = np.zeros([values.shape[axis] * abs(step) for axis in order], values.dtype)
        view = memory[(slice(None, None, step),) * values.ndim].transpose(np.argsort(order))
        view[...] = values
        yield view


@pytest.mark.parametrize("dtype", [*TYPES, "g", "G"])
def test_no_order_changes_the_sum(k: kedge.Client, dtype: str) -> None:
    random = np.random.default_rng(1)
    arrays = []
    for shape in SHAPES:
        if dtype in "gG" or np.dtype(dtype).kind in "fc":
            values = random.normal(size=shape).astype(dtype)
        else:
            values = np.frombuffer(random.bytes(int(np.prod(shape)) * np.dtype(dtype).itemsize), dtype).reshape(shape)
        arrays += layouts(values)
    found = np.reshape(sums(k, arrays), (len(SHAPES), -1))
    assert [len(set(row)) for row in found] == [1] * len(SHAPES)


@pytest.mark.parametrize("dtype", TYPES)
def test_each_byte_counts_in_its_own_place(k: kedge.Client, dtype: str) -> None:
    shape, size = (11, 17), np.dtype(dtype).itemsize
    ones = np.eye(11 * 17 * size, dtype="u1")
    arrays = [row.view(dtype).reshape(shape).copy("F") for row in [*ones, 0 * ones[0]]]
    assert len(set(sums(k, arrays))) == len(arrays)


def test_no_few_signs_cancel(k: kedge.Client) -> None:
    arrays = []
    for cells in itertools.chain(*(itertools.combinations(range(24), count) for count in range(4))):
        arrays.append(np.ones((2, 3, 4)))
        arrays[-1].flat[list(cells)] = -1
    assert len(set(sums(k, arrays))) == len(arrays)


def test_a_long_doubles_digits_and_exponent_both_count(k: kedge.Client) -> None:
    arrays = []
    for cell, factor in itertools.product(range(6), [2, -1, 1.5, 2j, 1 + 1j, 1 + 2j]):
        arrays.append(np.ones((2, 3), "G"))
        arrays[-1].flat[cell] *= factor
    assert len(set(sums(k, arrays))) == len(arrays)

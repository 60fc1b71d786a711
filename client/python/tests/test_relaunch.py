"""A program may swap its arrays' names at each step, if it swaps them back after a restore."""

import runpy
import textwrap

import kedge
import numpy as np
import pytest
from test_client import connect

PROGRAM = """
import types

def main(k, u, v, w):
    model, levels = types.SimpleNamespace(u=u, v=v), [u, v]
    {only}
    k.begin({arrays})
    info = k.restore()
    done = info.step if info else 0
{back}
    for step in range(done + 1, 5):
{body}
"""
SAVE = "k.checkpoint(step, required=True)"
VARIABLES = "del model, levels", "u, v, w"
ATTRIBUTES = "del u, v, levels", "model.u, model.v, w"
ITEMS = "del u, v, model", "*levels, w"
SWAP, SWAP_ATTRIBUTES = "u, v = v, u", "model.u, model.v = model.v, model.u"
SWAP_ITEMS, ROTATE = "levels[0], levels[1] = levels[1], levels[0]", "u, v, w = v, w, u"


def run(tmp_path, names, back, *body):
    text = PROGRAM.format(
        only=names[0],
        arrays=names[1],
        back=textwrap.indent(back, " " * 4),
        body=textwrap.indent("\n".join(body), " " * 8),
    )
    (tmp_path / "model.py").write_text(text)
    with connect() as k:

        def begin(*arrays):
            for name, array in zip("abc", arrays):
                k.protect(name, array)
            k.checkpoint(0, required=True)
            k.wait()

        k.begin = begin
        runpy.run_path(tmp_path / "model.py")["main"](k, *np.zeros((3, 4)))


@pytest.mark.parametrize(
    "program",
    [
        (VARIABLES, f"if done % 2:\n    {SWAP}\n    print(u)", "u += v", SWAP, SAVE),
        (VARIABLES, "u, v = (v, u) if done & 1 else (u, v)\nu[:] = 0\nv += 1", SAVE, SWAP),
        (VARIABLES, f"for _ in range(done % 3):\n    {ROTATE}", ROTATE, SAVE),
        (ATTRIBUTES, f"if info and info.step % 2 == 1:\n    {SWAP_ATTRIBUTES}", SWAP_ATTRIBUTES, SAVE),
        (ITEMS, f"if done % 2:\n    {SWAP_ITEMS}", SWAP_ITEMS, SAVE),
    ],
)
def test_accepts_names_that_are_swapped_back(tmp_path, program):
    run(tmp_path, *program)


@pytest.mark.parametrize(
    "program",
    [
        (VARIABLES, "", SWAP, SAVE),
        (VARIABLES, "", SAVE, SWAP),
        (VARIABLES, f"if not info:\n    {SWAP}", SWAP, SAVE),
        (VARIABLES, f"if done == 0:\n    {SWAP}", SWAP, SAVE),
        (VARIABLES, f"if done % 100 == 99:\n    {SWAP}", SWAP, SAVE),
        (VARIABLES, "order = done % 2", SWAP, SAVE),
        (VARIABLES, f"if done % 2:\n    {SWAP}", ROTATE, SAVE),
        (VARIABLES, f"if done % 2 and len(u) > 9:\n    {SWAP}", SWAP, SAVE),
        (VARIABLES, f"if done % 2:\n    {SWAP}\nif len(u) > 9:\n    {SWAP}", SWAP, SAVE),
        (ATTRIBUTES, "a, b = model.u, model.v\nif done % 2:\n    a, b = b, a", SWAP_ATTRIBUTES, SAVE),
    ],
)
def test_refuses_names_that_are_not(tmp_path, program):
    with pytest.raises(kedge.InvalidError, match="traded names"):
        run(tmp_path, *program)

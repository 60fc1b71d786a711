"""driver.py LIBRARY: saves and loads the states of states.h, as views of their memory."""

import ctypes
import sys
from collections.abc import Callable
from pathlib import Path

import kedge
import numpy as np


class Item(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_int64) for name in ("at", "id", "is_file", "is_block", "width")),
        *((name, ctypes.c_int64 * 2) for name in ("shape", "strides", "whole", "offset")),
    )

    def view(self) -> np.ndarray | kedge.Block:
        memory = (ctypes.c_char * (self.strides[1] * self.shape[1] + 8)).from_address(self.at)
        kind = {1: "i1", 4: "f4", 8: "f8"}[self.width]
        array = np.ndarray(tuple(self.shape), kind, memory, strides=tuple(self.strides))
        return kedge.Block(array, tuple(self.whole), tuple(self.offset)) if self.is_block else array


def pass_files(items: list[Item], find: Callable[[str], Path]) -> None:
    for i, item in enumerate(items):
        if item.is_file:
            states.pass_file(i, bytes(find(f"item{item.id}")))


states = ctypes.CDLL(sys.argv[1])
states.item_at.restype = ctypes.POINTER(Item)
states.next_action.restype = ctypes.c_int64
step = states.next_action(1)
with kedge.Client() as k:
    while step:
        items = []
        while item := states.item_at(len(items)):
            items.append(item.contents)
        views = {f"item{item.id}": item.view() for item in items if not item.is_file}
        if step < 0:
            with k.load() as saved:
                assert saved.step == -step
                for name, view in views.items():
                    if isinstance(view, kedge.Block) or states.choose(ctypes.c_uint64(3)):
                        saved.into(name, view)
                    else:
                        view[...] = saved[name]
            pass_files(items, k.read_path)
        else:
            pass_files(items, k.write_path)
            assert k.save(step, views, required=True)
            for i in range(len(items)):
                states.spoil(i)
            if level := states.level_to_await():
                k.wait(kedge.Level(level))
        step = states.next_action(1)

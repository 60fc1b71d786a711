"""A checkpoint while it is being loaded."""

from __future__ import annotations

import contextlib
import ctypes
import os
import struct
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from . import _core, _fields, _memory
from ._errors import Error, InvalidError, MismatchError, UnfitError
from ._handle import Handle
from ._memory import Memory
from ._place import Place
from ._values import TYPE_PART, Form


class Saved(Mapping[str, Any]):
    """A checkpoint's values, by name. They can be taken only inside the `with` of Client.load.

    On as many ranks as saved it, iteration gives the names that this rank saved. Others' global arrays are found too.
    """

    def __init__(self, handle: Handle, id: int, step: int) -> None:
        self.id, self.step = id, step
        self._handle, self._lib = handle, _core.library()
        self._ended = False
        self._absent = "", 0  # the last name that was not found, and the identity of its KeyError
        self._watch: object = None  # on the latest target of `into`
        self._others: dict[str, dict[str, str]] = {}  # the names that were asked for, and are not this rank's
        self._blocks: list[str] = []  # that have been filled
        descriptions = {entry.name: self._describe(entry.name) for entry in handle.entries() if not entry.is_file}
        self._descriptions = {name: keys for name, keys in descriptions.items() if "output" not in keys}

    def into(self, name: str, target: object) -> None:
        """Fills an array of the saved type and shape now, whatever its strides. For a block, give a Block."""
        self._require_open()
        self._watch = None
        try:
            memory = self._fill_target(name, target)
        except UnfitError as problem:
            raise self._fail(InvalidError(f'"{name}" {problem}')) from None
        # The caller's stack may hold a temporary until this has returned.
        self._watch = _memory.watch(memory, sys._getframe(1), lambda: self._refuse_copy(name))

    def __getitem__(self, name: str) -> Any:
        """A new value, of the type that was saved."""
        self._require_open()
        if name not in self:
            error = KeyError(f"checkpoint {self.id} has no value {name!r} for this rank; list(saved) gives the names")
            self._absent = name, id(error)
            raise error
        if self._keys(name).keys() & {"global", "divided"}:
            raise self._fail(MismatchError(f'"{name}" was saved in blocks; load it with saved.into(name, Block(...))'))
        try:
            return self._make(name)
        except Error:
            raise
        except (UnfitError, LookupError, SyntaxError, TypeError, ValueError, struct.error) as error:
            # A KeyError would make `get` answer with its default.
            raise self._fail(
                MismatchError(f'"{name}" cannot be made from what was saved ({error}); use saved.into')
            ) from error

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and (name in self._descriptions or bool(self._keys(name)))

    def __iter__(self) -> Iterator[str]:
        return (name for name in self._descriptions if self._form(name).word != "part")

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        """True even with no values, so that `if saved:` asks whether there is a checkpoint."""
        return True

    def __repr__(self) -> str:
        return f"<kedge.Saved {self.id} at step {self.step}: {', '.join(self)}>"

    def _make(self, name: str) -> Any:
        keys, form = self._keys(name), self._form(name)
        shape = tuple(int(extent) for extent in keys.get("shape", "").split(",") if extent)
        if not form.needs_numpy:
            data = bytearray(self._size(name))
            memory = _memory.of_buffer(data)
            self._fill(name, memory._replace(type=form.type, shape=shape, strides=()) if form.type else memory)
            return form.from_bytes(data, self.__getitem__)
        import numpy

        if detail := self._load_type(name):
            form = form._replace(note=f"array {detail}")
        if " " in form.type and not form.dtype.names:
            raise UnfitError("the checkpoint does not list the fields of its records")
        array: Any = numpy.ndarray(shape, form.dtype, order="F" if keys["order"] == "F" else "C")
        self._fill(name, _memory.of_array(array)._replace(type=form.type))
        return form.from_array(array)

    def _load_type(self, name: str) -> str:
        """The detail of an array's type, if that has a field of its own."""
        part = name + TYPE_PART
        return str(self._make(part).tobytes(), "utf-8") if self._form(part).word == "part" else ""

    def _parts(self, name: str) -> list[str]:
        """The fields that hold the arrays of a list, tuple or dict, or the type of an array."""
        if self._form(name).word != "json":
            return [name + TYPE_PART] if self._form(name + TYPE_PART).word == "part" else []
        return [part for part in self._descriptions if part.startswith(f"{name}/") and self._owner(part) == name]

    def _owner(self, part: str) -> str:
        if self._form(part).word != "part":
            return ""
        while part and self._form(part).word != "json":
            part = part.rpartition("/")[0]
        return part

    def _describe(self, name: str) -> dict[str, str]:
        text = ctypes.c_char_p()
        self._handle.check(self._lib.kedge_saved_description(self._handle, _core.text(name), text))
        lines = (line.partition("=") for line in os.fsdecode(text.value or b"").split("\n"))
        return {key: value for key, _, value in lines if key}

    def _keys(self, name: str) -> dict[str, str]:
        """The description of this rank's value, or else of the global array, whichever ranks saved it."""
        if name in self._descriptions:
            return self._descriptions[name]
        if name not in self._others and not self._ended:
            keys = self._describe(name)
            self._others[name] = {} if "output" in keys else keys
        return self._others.get(name, {})

    def _size(self, name: str) -> int:
        size = ctypes.c_size_t()
        self._handle.check(self._lib.kedge_saved_size(self._handle, _core.text(name), size))
        return size.value

    def _form(self, name: str) -> Form:
        keys = self._keys(name)
        return Form(keys.get("type", ""), keys.get("value", ""))

    def _fill_target(self, name: str, target: object) -> Memory:
        array, place, same = _fields.unwrap(target)
        memory = _memory.to_fill(array)
        form = self._form(place.array if place and place.array and name not in self else name)
        # To the core, dates and durations of every unit are integers.
        if form.type[1:] == "i8" and _memory.is_array(array) and form.dtype != array.dtype:
            raise self._fail(MismatchError(f'"{name}" has type={array.dtype}, but was saved with type={form.dtype}'))
        if _memory.is_array(array) and _memory.hides_fields(array):
            records = array.copy(order="K")
            self._fill(name, _memory.of_array(records), place, same)
            for field, loaded in zip(_memory.fields_of(array), _memory.fields_of(records)):
                field[...] = loaded
        else:
            self._fill(name, memory, place, same)
        self._load_type(name)  # or the next save would be refused for leaving it behind
        if place:
            self._blocks.append(name)
        return memory

    def _fill(self, name: str, memory: Memory, place: Place | None = None, same: bool = False) -> None:
        # Plain bytes, which are all that release 0.1.0 saved, lie in the array's own order.
        own_order = _core.F_ORDER if memory.fortran else _core.C_ORDER
        fields = _fields.Fields()
        fields.add(name, memory, "", place, same, _core.SAVED_ORDER if self._form(name).type else own_order)
        self._handle.check(self._lib.kedge_packed_fields(self._handle, fields.pack()))

    def _refuse_copy(self, name: str) -> None:
        if not self._ended:
            advice = "give the array itself, or assign from saved[name]"
            self._fail(InvalidError(f'"{name}" was loaded into a copy that nothing holds, as u[mask] is: {advice}'))

    def _require_open(self) -> None:
        if self._ended:
            raise InvalidError("the load has ended; take each value inside `with k.load() as saved:`")

    def _note_escape(self, error: BaseException) -> None:
        """Has the core fail the load for a mismatch if an absent name has ended it, so that it is not tried again."""
        name, identity = self._absent
        if isinstance(error, KeyError) and id(error) == identity:
            with contextlib.suppress(Error):
                self.into(name, bytearray(1))

    def _fail(self, error: Error) -> Error:
        """Fails the load even if the program catches the error, as the core's own failures do."""
        self._lib.kedge_cancel(self._handle, _core.reason(str(error)))
        return error

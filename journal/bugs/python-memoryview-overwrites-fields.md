# A load into a memoryview of some fields overwrote the others

Script: `test/privileged/bindings/python-memoryview-overwrites-fields.sh`.

A model found it, on the real programs at 02dcd426. Its class is WRONG, and its trigger is unusual. Release 0.5.0 had it too, and 02dcd426 misses it.

**Promise.** A load fills the value that it is given, and nothing else.

**What the user sees.** After `saved.into("state", memoryview(cells[["temp", "salt"]]))`, the field between those two silently has the values of the earlier run.

**Cause.** `_fill_target` in client/python/kedge/_saved.py looks for hidden fields only in NumPy arrays, and not in other buffers whose format has gaps.

**Fix.** Such a load is refused before it writes, and the message asks for the array itself.

**Test.** The script, which failed before the fix.

**Cost.** None.

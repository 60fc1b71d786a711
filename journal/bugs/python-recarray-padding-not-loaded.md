# A view of whole records lost its padding

Script: `test/privileged/bindings/python-recarray-padding-not-loaded.sh`.

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is unusual. It is a regression of 02dcd426; release 0.5.0 loads every byte.

**Promise.** A restore gives every rank its exact bytes.

**What the user sees.** Aligned records are loaded into used memory through `.view(numpy.recarray)`. The padding keeps what it held, and the save fails, since the ranks "hold different bytes; make them equal, padding included". An array from `numpy.frombuffer` does the same.

**Cause.** `hides_fields` in client/python/kedge/_memory.py takes padding for hidden fields whenever the base has another class, even if it has the same dtype. `_fill_target` then copies only the fields.

**Fix.** The binding compares the view's fields with those of the array that owns the memory, whatever their classes.

**Test.** The script, which failed before the fix.

**Cost.** None.

# A load into a view of some fields overwrote the fields between them

Script: `test/privileged/bindings/python-load-overwrites-other-fields.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `saved.into("tracers", cells[["temp", "salt"]])` also overwrites `cells["wind"]`, which is not in the view. The run goes on with the old forcing, with no error.

**Cause.** client/python/kedge/_memory.py:63 passes whole records, and a view of several fields has the other fields as its padding.

**Fix.** If records have gaps, and their memory belongs to something of another type, the binding loads a copy and assigns it field by field. An array that owns its records still gets its padding back, since `Same` compares that too.

**Test.** The script, which failed before the fix.

**Cost.** Such a view needs a second copy of itself during its load.

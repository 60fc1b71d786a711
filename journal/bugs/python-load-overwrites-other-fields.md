# python-load-overwrites-other-fields

Script: `test/privileged/bindings/python-load-overwrites-other-fields.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `saved.into("tracers", cells[["temp", "salt"]])` also overwrites `cells["wind"]`, which is not in the view. The run goes on with the old forcing, with no error.

**Cause,** by the finder's reading. client/python/kedge/_memory.py:63 passes whole records, and a view of several fields has the other fields as its padding.

**Fix.** None has been tried yet, and the script is expected to fail.

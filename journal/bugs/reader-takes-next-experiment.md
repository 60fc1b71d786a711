# An open checkpoint gave the next experiment's values

Script: `test/privileged/bindings/reader-takes-next-experiment.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After the store is moved aside and the next experiment runs at its path, an open checkpoint gives the new job's values under the old job's name and step.

**Cause.** Each read opens the store again by path and ID, and all new stores have the same IDs: client/python/kedge/_reader.py:44, `Serve` in internal/ops/contents/request.go.

**Fix.** The listing has a hash of the record's roots, and each later request must match it. The roots cover every saved byte, so the store's identity would add nothing, and a copy of the store in the same place still works.

**Test.** The script, which failed before the fix.

**Cost.** None.

# A NumPy array that was resized in place was saved from freed memory

Script: python-resized-array. A model that tested the clients and connectors found it.

**How it showed.** After `x.resize(n, refcheck=False)`, the checkpoint was durable and held the old, freed cells.

**Cause.** The binding trusted its exported buffer to keep the memory in place. NumPy does not count exports.

**Fix.** A region remembers the address and size of the array that owns its memory. A checkpoint or restore is refused if either has changed, until the array is protected again.
To follow the array without asking was rejected: the next launch would protect the small array, and fail only at its restore.

**Test.** The script, which fails on 0.3.0. **Cost.** One more look at each array in the call.

# A Python file that is old when it opens its output is never flushed

Script: `test/e2e/python/python-file-subclass-loses-rows.sh`. A model found it, as a tester.

**How it shows.** A subclass of `io.TextIOWrapper` builds a long list, and then opens the output. After a crash the saved rows are gone, with status 0.

**Cause.** A collection had aged the object. The inner `open` found its own file among the young objects and took note of that collection, so the next look saw no reason to search the old ones.

**Fix.** A search [goes on until it has the file that asked](../no-search-for-buffers.md#python). `test_flush.py` has an aged file of each layer, beside decoys.

**Cost.** Such a file costs one listing of all objects as it is opened. A save still lists nothing.

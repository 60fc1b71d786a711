# A Python buffer over a buffer loses rows

Script: `test/e2e/python/python-double-buffer-loses-rows.sh`. A model found it, as a tester.

**How it shows.** An output is `io.BufferedWriter(open(path, "ab"), 1 << 20)`. After a crash, the last saved step's rows are gone, with status 0.

**Cause.** Kedge took a buffer's flush to flush the file below. It only writes to that, which may have had its turn.

**Fix.** Kedge no longer reasons about layers. It flushes a descriptor's files in as many rounds as there are files. Each round moves all rows down at least one layer, in any order. `test_flush.py` has three buffers too.

**Cost.** A text file takes nine calls of `flush` in place of three. The added ones find nothing to write.

# Python saved one byte of each packed record

Script: `test/privileged/bindings/python-packed-records-one-byte.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, of an uncommon type.

**How it showed.** Only the first byte of each record of a ctypes array of packed structures is saved. The checkpoint is durable, the load succeeds, and the rest is 0.

**Cause.** Format "B" with one dimension is taken for plain bytes without a look at `itemsize`: client/python/kedge/_types.py:22.

**Fix.** A buffer with the format `B` and larger items is no longer taken for plain bytes. A checkpoint that an earlier release made of one is refused at the load, since it has too few bytes.

**Test.** The script, which failed before the fix.

**Cost.** None.
